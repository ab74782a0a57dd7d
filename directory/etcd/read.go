package etcd

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// readTimeout outlasts an election. After it, a read fails with ErrNoQuorum.
const readTimeout = 2 * time.Second

// Lookup implements [directory.Directory].
func (d *Directory) Lookup(ctx context.Context, name string) (directory.Record, error) {
	reply, err := d.read(ctx, readTimeout, txn.Get(d.keys.name(name)))
	if err != nil {
		return directory.Record{}, err
	}
	found := txn.One(reply, 0)
	if found == nil {
		return directory.Record{}, directory.ErrNotFound
	}
	record, stored, err := d.keys.decodeRecord(found)
	if stored.Mark != nil {
		return directory.Record{}, directory.ErrNotFound
	}
	return record, err
}

// List implements [directory.Directory].
func (d *Directory) List(ctx context.Context, prefix string) ([]directory.Entry, error) {
	return d.list(ctx, prefix, false)
}

// Lapsed returns the last holders of the names that are reserved for a jury's word, which List leaves out.
func (d *Directory) Lapsed(ctx context.Context) ([]directory.Entry, error) {
	return d.list(ctx, "", true)
}

func (d *Directory) list(ctx context.Context, prefix string, marked bool) ([]directory.Entry, error) {
	reply, err := d.read(ctx, readTimeout, txn.GetAll(d.keys.name(prefix)), txn.GetAll(d.keys.beats(prefix)))
	if err != nil {
		return nil, err
	}
	loads := map[string]int{}
	for _, beat := range txn.All(reply, 1) {
		loads[d.keys.nameOfBeat(string(beat.Key))] = decodeBeat(beat.Value).load
	}
	var entries []directory.Entry
	for _, found := range txn.All(reply, 0) {
		record, stored, err := d.keys.decodeRecord(found)
		if err != nil {
			return nil, err
		}
		if (stored.Mark != nil) == marked {
			entries = append(entries, directory.Entry{Record: record, Load: loads[record.Name]})
		}
	}
	return entries, nil
}

// read runs reads at one revision, which a quorum confirms to be current, and checks the format.
func (d *Directory) read(ctx context.Context, timeout time.Duration, reads ...txn.Op) (*pb.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if d.observer {
		ctx = relay.AsObserver(ctx)
	}
	reply, err := d.pool.txn(ctx, txn.If().Then(append(reads, txn.Get(d.keys.format()))...))
	if err != nil {
		return nil, err
	}
	if format := txn.One(reply, len(reads)); format != nil {
		_, err = d.keys.decodeFormat(format.Value)
	}
	return reply, err
}
