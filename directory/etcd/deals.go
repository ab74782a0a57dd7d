package etcd

import (
	"context"
	"crypto/sha256"
	"encoding/hex"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// maxDeals is more versions with cells than a directory has room for at once. Beyond it all are dropped, and gateways put back their own.
const maxDeals = 64

// Deal implements [directory.DealStore].
func (d *Directory) Deal(ctx context.Context, version string, known []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	reply, err := d.pool.txn(ctx, txn.Else(txn.If(d.dealIs(version, known)).Then(), txn.Get(d.keys.deal(version))))
	if err != nil || reply.Succeeded {
		return known, err
	}
	return txn.One(reply, 0).GetValue(), nil
}

// SwapDeal implements [directory.DealStore]. After an error, the value may yet be stored.
func (d *Directory) SwapDeal(ctx context.Context, version string, old, value []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, tryTimeout)
	defer cancel()
	key := d.keys.deal(version)
	swap := txn.If(d.dealIs(version, old)).Then(txn.Put(key, value), txn.Put(d.keys.dealSum(version), sumOf(value)), txn.GetKeys(d.keys.dealSum("")))
	reply, err := d.pool.txn(ctx, txn.Else(swap, txn.Get(key)))
	if err != nil {
		return nil, err
	}
	if !reply.Succeeded {
		return txn.One(reply, 0).GetValue(), nil
	}
	if len(txn.All(reply, 2)) > maxDeals {
		_, err = d.pool.txn(ctx, txn.If().Then(txn.DeleteAll(d.keys.deal("")), txn.DeleteAll(d.keys.dealSum(""))))
	}
	return value, err
}

func (d *Directory) dealIs(version string, value []byte) *pb.Compare {
	if len(value) == 0 {
		return txn.Missing(d.keys.deal(version))
	}
	return txn.Equals(d.keys.dealSum(version), sumOf(value))
}

func sumOf(value []byte) []byte {
	sum := sha256.Sum256(value)
	return hex.AppendEncode(nil, sum[:16])
}

func (k keys) deal(version string) string    { return string(k) + "deals/" + version }
func (k keys) dealSum(version string) string { return string(k) + "deal-sums/" + version }
