package etcd

import (
	"bytes"
	"context"

	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// Controls implements [directory.ControlStore].
func (d *Directory) Controls(ctx context.Context) ([]byte, error) {
	reply, err := d.read(ctx, readTimeout, txn.Get(d.keys.controls()))
	if err != nil {
		return nil, err
	}
	return txn.One(reply, 0).GetValue(), nil
}

// SwapControls implements [directory.ControlStore]. After an error, the value may yet be stored.
func (d *Directory) SwapControls(ctx context.Context, old, value []byte) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, tryTimeout)
	defer cancel()
	key := d.keys.controls()
	unchanged := txn.Equals(key, old)
	if len(old) == 0 {
		unchanged = txn.Missing(key)
	}
	reply, err := d.pool.txn(ctx, txn.Else(txn.If(unchanged).Then(txn.Put(key, value)), txn.Get(key)))
	if err != nil {
		return false, err
	}
	// An earlier try of this same call may have stored it.
	return reply.Succeeded || bytes.Equal(txn.One(reply, 0).GetValue(), value), nil
}

func (k keys) controls() string { return string(k) + "controls" }
