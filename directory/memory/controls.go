package memory

import (
	"bytes"
	"context"
)

// Controls implements [directory.ControlStore].
func (d *Directory) Controls(context.Context) ([]byte, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return bytes.Clone(d.controls), nil
}

// SwapControls implements [directory.ControlStore].
func (d *Directory) SwapControls(_ context.Context, old, value []byte) (bool, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if bytes.Equal(d.controls, old) {
		d.controls = bytes.Clone(value)
	}
	return bytes.Equal(d.controls, value), nil
}
