// Package quiet names the key that stops a directory from granting names. Members and clients both set it.
package quiet

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// Key holds how long the directory under a prefix grants nothing.
func Key(prefix string) string { return prefix + "quiet" }

// Begin starts a quiet time of no length. Each client that meets it raises it to its own lease.
func Begin(prefix string) *pb.TxnRequest {
	return txn.If(txn.Missing(Key(prefix))).Then(txn.Put(Key(prefix), []byte("0s")))
}
