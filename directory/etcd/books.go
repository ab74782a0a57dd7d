package etcd

import (
	"context"
	"strings"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// Books implements [directory.BookStore]. A version is the revision that wrote the key.
func (d *Directory) Books(ctx context.Context, prefix string, known int64) (map[string]directory.StoredBook, error) {
	names, values := txn.GetAll(d.keys.book(prefix)), txn.GetAll(d.keys.book(prefix))
	names.GetRequestRange().KeysOnly = true
	values.GetRequestRange().MinModRevision = known + 1
	reply, err := d.read(ctx, readTimeout, names, values)
	if err != nil {
		return nil, err
	}
	books := map[string]directory.StoredBook{}
	for _, found := range append(txn.All(reply, 0), txn.All(reply, 1)...) {
		books[strings.TrimPrefix(string(found.Key), d.keys.book(""))] = directory.StoredBook{Version: found.ModRevision, Value: found.Value}
	}
	return books, nil
}

// SwapBook implements [directory.BookStore].
func (d *Directory) SwapBook(ctx context.Context, name string, version int64, value []byte) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, tryTimeout)
	defer cancel()
	key := d.keys.book(name)
	change := txn.Put(key, value)
	if len(value) == 0 {
		change = txn.Delete(key)
	}
	reply, err := d.pool.txn(ctx, txn.If(txn.WrittenAt(key, version)).Then(change))
	return reply.GetSucceeded(), err
}

func (k keys) book(name string) string { return string(k) + "books/" + name }
