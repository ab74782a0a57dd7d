package memory

import (
	"bytes"
	"context"
)

// Deal implements [directory.DealStore].
func (d *Directory) Deal(_ context.Context, version string, _ []byte) ([]byte, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return []byte(d.deals[version]), nil
}

// SwapDeal implements [directory.DealStore].
func (d *Directory) SwapDeal(_ context.Context, version string, old, value []byte) ([]byte, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if bytes.Equal([]byte(d.deals[version]), old) {
		d.deals[version] = string(value)
	}
	return []byte(d.deals[version]), nil
}
