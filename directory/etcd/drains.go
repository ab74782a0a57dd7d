package etcd

import (
	"context"
	"encoding/json"
	"strings"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// NoteDrain implements [directory.DrainStore].
func (d *Directory) NoteDrain(ctx context.Context, name string, epoch directory.Epoch) error {
	ctx, cancel := context.WithTimeout(ctx, tryTimeout)
	defer cancel()
	_, err := d.pool.txn(ctx, txn.If().Then(txn.Put(d.keys.drained(name), encode(epoch))))
	return err
}

// Drains implements [directory.DrainStore].
func (d *Directory) Drains(ctx context.Context) (map[string]directory.Epoch, error) {
	reply, err := d.read(ctx, readTimeout, txn.GetAll(d.keys.drained("")))
	if err != nil {
		return nil, err
	}
	drains := map[string]directory.Epoch{}
	for _, found := range txn.All(reply, 0) {
		var epoch directory.Epoch
		if json.Unmarshal(found.Value, &epoch) == nil {
			drains[strings.TrimPrefix(string(found.Key), d.keys.drained(""))] = epoch
		}
	}
	return drains, nil
}

func (k keys) drained(name string) string { return string(k) + "drained/" + name }
