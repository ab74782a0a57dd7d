// Package quiet names the key that stops a directory from granting names. Members and clients both set it.
package quiet

import (
	"encoding/json"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// Key holds how long the directory under a prefix grants nothing.
func Key(prefix string) string { return prefix + "quiet" }

// FormatKey marks a prefix as a directory's.
func FormatKey(prefix string) string { return prefix + "format" }

// Begin starts a quiet time of no length in every directory that has its format key among the keys.
// Each client that meets it raises it to its own lease.
func Begin(keys []*mvccpb.KeyValue) *pb.TxnRequest {
	var begins []txn.Op
	for _, kv := range keys {
		// A name may end like a format key, but its record has no version.
		var format struct{ Version int }
		if prefix, ok := strings.CutSuffix(string(kv.Key), FormatKey("")); ok && json.Unmarshal(kv.Value, &format) == nil && format.Version != 0 {
			begins = append(begins, txn.Nest(txn.If(txn.Missing(Key(prefix))).Then(txn.Put(Key(prefix), []byte("0s")))))
		}
	}
	return txn.If().Then(begins...)
}
