package quiet

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// DoubtKey holds the [Doubt] of the directory under a prefix.
func DoubtKey(prefix string) string { return ClosedKey(prefix) + "-doubt" }

// RecordKey holds the record of a name.
func RecordKey(prefix, name string) string { return prefix + "names/" + name }

// Doubt says that a directory has resumed from disks that may be old. No member can tell, but a gateway can.
type Doubt struct {
	// ID is random, and keeps this doubt's guests apart from any that the disks have forgotten.
	ID uint64 `json:"id"`
	// Listed are the jurors on the disks. Those that are Done have seen nothing newer, or have exited.
	// If none is listed, any juror may answer. Only earlier releases store Done here, and not in a key for each juror.
	Listed []uint64 `json:"listed"`
	Done   []uint64 `json:"done"`
}

// Awaited returns those of some jurors whose word is missing, each once.
func (d *Doubt) Awaited(jurors []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(d.Listed), func(id uint64) bool { return !slices.Contains(jurors, id) || slices.Contains(d.Done, id) })
}

// Hear takes a juror's word.
func (d *Doubt) Hear(juror uint64) { d.Done = append(d.Done, d.Awaited([]uint64{juror})...) }

// Settled reports whether most jurors are done, or there are none. Half will do, as half a jury frees a name,
// unless they may all have slept since the disks were copied.
func (d *Doubt) Settled(mayHaveSlept bool) bool {
	return len(d.Listed) == 0 || 2*len(d.Done) > len(d.Listed) || !mayHaveSlept && 2*len(d.Done) == len(d.Listed)
}

// raiseDoubt lists the jurors among the keys. A doubt that is still open asks the same ones again.
func raiseDoubt(prefix string, keys []*mvccpb.KeyValue) txn.Op {
	doubt := Doubt{ID: rand.Uint64() | 1}
	for _, kv := range keys {
		var open Doubt
		if string(kv.Key) == DoubtKey(prefix) && json.Unmarshal(kv.Value, &open) == nil {
			doubt = Doubt{ID: open.ID, Listed: open.Listed}
			break
		}
		var record struct {
			Juror directory.Juror `json:"juror"`
			Mark  *directory.Mark `json:"mark"`
		}
		isRecord := strings.HasPrefix(string(kv.Key), RecordKey(prefix, "")) && json.Unmarshal(kv.Value, &record) == nil
		if id := record.Juror.ID; isRecord && id != 0 && record.Mark == nil {
			doubt.Listed = append(doubt.Listed, id)
		}
	}
	doubt.Listed = slices.Compact(slices.Sorted(slices.Values(doubt.Listed))) // a gateway may have two names
	value, _ := json.Marshal(doubt)                                           // plain fields cannot fail
	return txn.Put(DoubtKey(prefix), value)
}
