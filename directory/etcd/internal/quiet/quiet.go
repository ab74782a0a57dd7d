// Package quiet names the keys that stop a directory from granting names. Members and clients both set them.
package quiet

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory/etcd/internal/format"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/internal/jury"
)

// Key holds how long the directory under a prefix grants nothing.
func Key(prefix string) string { return prefix + "quiet" }

// Begin starts a quiet time of no length, lifts the epochs and raises a [Doubt], in every directory that has its format key
// among the keys of a revision. Each client that meets the quiet time raises it to its own lease.
func Begin(keys []*mvccpb.KeyValue, revision int64) *pb.TxnRequest {
	var changes []txn.Op
	for _, kv := range keys {
		var stored format.Stored
		prefix, ok := strings.CutSuffix(string(kv.Key), format.Key(""))
		if !ok || json.Unmarshal(kv.Value, &stored) != nil || stored.Version == 0 {
			continue // a name may end like a format key, but its record has no version
		}
		lifted, _ := json.Marshal(stored.Lift(revision, time.Now())) // plain fields cannot fail
		begin := txn.If(txn.Missing(Key(prefix))).Then(txn.Put(Key(prefix), []byte("0s")))
		// Whoever else changes the format has done the same, or has begun a new incarnation.
		unchanged := txn.If(txn.Equals(format.Key(prefix), kv.Value))
		changes = append(changes, txn.Nest(unchanged.Then(raiseDoubt(prefix, keys), txn.Put(format.Key(prefix), lifted), txn.Nest(begin))))
	}
	return txn.If().Then(changes...)
}

// ClosedKey exists while the directory under a prefix grants no name that a jury may be extending.
// The reaper deletes every key that starts so, once it has stood for the ride-out time.
func ClosedKey(prefix string) string { return prefix + "closed" }

// Close closes a directory that has forgotten its holders.
func Close(prefix string) txn.Op { return putForRideOut(ClosedKey(prefix)) }

// AllClosedKey exists while a directory under any prefix starts closed. It is under the prefix that the members reap.
func AllClosedKey(reaped string) string { return ClosedKey(reaped) + "-all" }

// CloseAll is for members that may have forgotten directories, under prefixes that they cannot know.
func CloseAll(reaped string) txn.Op { return putForRideOut(AllClosedKey(reaped)) }

func putForRideOut(key string) txn.Op {
	return txn.Put(key, fmt.Appendf(nil, "%d 0", int64(jury.RideOut)))
}
