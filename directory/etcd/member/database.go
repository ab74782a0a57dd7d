package member

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc64"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// etcd's log has checksums, and its database has none. So a running member seals its keys beside
// the database, and checks them before it starts etcd again.

// seal is a checksum of all keys as they were at a revision.
type seal struct {
	Revision int64  `json:"revision"`
	Sum      uint64 `json:"sum"`
}

var crcTable = crc64.MakeTable(crc64.ECMA)

// checksum takes keys in any order.
func checksum(keys []*mvccpb.KeyValue) (sum uint64) {
	var data []byte
	for _, kv := range keys {
		data = data[:0]
		for _, number := range []int64{kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease, int64(len(kv.Key))} {
			data = binary.AppendVarint(data, number)
		}
		data = append(append(data, kv.Key...), kv.Value...)
		sum += crc64.Checksum(data, crcTable)
	}
	return sum
}

// readDatabase opens a database to read. bbolt reports damage by a panic or a fault, which this
// turns into an error.
func readDatabase(path string, read func(*bolt.DB) error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the database is damaged: %v", cause)
		}
	}()
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return fmt.Errorf("the database: %w", err)
	}
	defer db.Close()
	return read(db)
}

// checkDatabase reads all of a database, and returns the last index of the log that it has applied.
func checkDatabase(path string, seals []seal) (applied uint64, err error) {
	err = readDatabase(path, func(db *bolt.DB) error {
		return db.View(func(tx *bolt.Tx) error {
			if err := tx.ForEach(readBucket); err != nil {
				return err
			}
			meta, compacted := tx.Bucket(schema.Meta.Name()), int64(0)
			if index := meta.Get(schema.MetaConsistentIndexKeyName); index != nil {
				applied = binary.BigEndian.Uint64(index)
			}
			if revision := meta.Get(schema.ScheduledCompactKeyName); revision != nil {
				compacted = mvcc.BytesToRev(revision).Main
			}
			return checkKeys(tx.Bucket(schema.Key.Name()), compacted, seals)
		})
	})
	return applied, err
}

func readBucket(name []byte, bucket *bolt.Bucket) error {
	// What follows a name of the wrong length is no bucket, and bbolt may walk it for ever.
	if !slices.ContainsFunc(schema.AllBuckets, func(known backend.Bucket) bool { return bytes.Equal(known.Name(), name) }) {
		return errors.New("the database is damaged: it has a bucket that etcd does not know")
	}
	return bucket.ForEach(func(key, value []byte) error {
		if value == nil {
			return fmt.Errorf("the database is damaged: the bucket %q has another in it", name)
		}
		var member membership.Member
		if bytes.Equal(name, schema.Members.Name()) && (json.Unmarshal(value, &member) != nil || member.ID.String() != string(key)) {
			return errors.New("the database is damaged in its list of members")
		}
		crc64.Update(crc64.Checksum(key, crcTable), crcTable, value) // a length that is wrong faults here
		return nil
	})
}

// checkKeys replays the history of the keys. Since the last compaction no write may be missing, each
// must follow from the one before, and the keys must match the last seal that the history reaches.
func checkKeys(history *bolt.Bucket, compacted int64, seals []seal) error {
	newest := int64(1) // etcd's first write has revision 2
	if key, _ := history.Cursor().Last(); key != nil {
		newest = mvcc.BytesToRev(key).Main
	}
	var sealed *seal
	for _, one := range seals {
		if compacted <= one.Revision && one.Revision <= newest {
			sealed = &one
		}
	}
	keys, last := map[string]*mvccpb.KeyValue{}, mvcc.Revision{}
	reach := func(revision int64) error {
		if sealed != nil && revision > sealed.Revision {
			if checksum(slices.Collect(maps.Values(keys))) != sealed.Sum {
				return fmt.Errorf("the database is damaged: its keys at revision %d are not those that were written", sealed.Revision)
			}
			sealed = nil
		}
		return nil
	}
	err := history.ForEach(func(key, value []byte) error {
		at, kv := mvcc.BytesToRev(key), &mvccpb.KeyValue{}
		if err := reach(at.Main); err != nil {
			return err
		}
		sound := proto.Unmarshal(value, kv) == nil && at.GreaterThan(last)
		if sound && at.Main > compacted {
			next := at == mvcc.Revision{Main: max(last.Main, compacted, 1) + 1} || at == mvcc.Revision{Main: last.Main, Sub: last.Sub + 1}
			sound = next && follows(keys[string(kv.Key)], kv, at.Main, mvcc.IsTombstone(key))
		}
		if !sound {
			return fmt.Errorf("the database is damaged at revision %d", at.Main)
		}
		last, keys[string(kv.Key)] = at, kv
		if mvcc.IsTombstone(key) {
			delete(keys, string(kv.Key))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return reach(newest + 1)
}

// follows reports whether a write at a revision can be the next of its key. Before is nil for a new key.
func follows(before, after *mvccpb.KeyValue, revision int64, deletes bool) bool {
	if deletes {
		return before != nil
	}
	created := revision
	if before != nil {
		created = before.CreateRevision
	}
	return after.ModRevision == revision && after.CreateRevision == created && after.Version == before.GetVersion()+1
}

// rewriteDatabase copies what checkDatabase has read to a new file. That leaves behind any damage to
// the pages' own structure, on which etcd would end the process at each start.
func rewriteDatabase(path string) error {
	fresh := path + ".new"
	defer os.Remove(fresh)
	if err := os.RemoveAll(fresh); err != nil {
		return err
	}
	to, err := bolt.Open(fresh, 0o600, &bolt.Options{NoSync: true, NoGrowSync: true})
	if err != nil {
		return err
	}
	err = readDatabase(path, func(from *bolt.DB) error { return bolt.Compact(to, from, 0) })
	if err := errors.Join(err, to.Sync(), to.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(fresh, path), flush(filepath.Dir(path)))
}
