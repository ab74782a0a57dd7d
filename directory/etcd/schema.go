package etcd

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/format"
	"fernhollow.example/baton/directory/etcd/internal/quiet"
)

// formatVersion numbers the layout below. Under the prefix:
//
//	format            a format.Stored
//	quiet             a duration; exists while a new or restarted directory grants nothing
//	pulse             the id of the reaper on duty, rewritten every 400 ms
//	probe             empty; rewritten by those who wait for a name, and by watchers while nobody renews
//	silence           a duration; exists while the members' reaper hears from no node
//	controls          the operators' cordons and shares, with a version of their own; outlasts eras
//	names/NAME        a storedRecord; the revision that created it, plus its lift, is the epoch's number
//	beats/NAME#TOKEN  the heartbeat: "LEASE LOAD", with the lease in nanoseconds
//
// A name and its heartbeat are created and deleted together. The token is random for each claim, so
// that nothing an old holder sends can touch a later one, even if a wipe makes revisions repeat.
const formatVersion = 1

const maxPrefixBytes = 128

// keys is the prefix.
type keys string

func (k keys) format() string          { return format.Key(string(k)) }
func (k keys) quiet() string           { return quiet.Key(string(k)) }
func (k keys) pulse() string           { return string(k) + "pulse" }
func (k keys) probe() string           { return string(k) + "probe" }
func (k keys) silence() string         { return string(k) + "silence" }
func (k keys) name(name string) string { return string(k) + "names/" + name }

// beats is the start of the heartbeat keys of all names with a prefix.
func (k keys) beats(prefix string) string     { return string(k) + "beats/" + prefix }
func (k keys) beat(name, token string) string { return k.beats(name) + "#" + token }

func (k keys) nameOfRecord(key []byte) string { return strings.TrimPrefix(string(key), k.name("")) }

func (k keys) nameOfBeat(key string) string {
	name := strings.TrimPrefix(key, k.beats(""))
	return name[:max(0, strings.LastIndexByte(name, '#'))]
}

func (k keys) decodeFormat(value []byte) (stored format.Stored, err error) {
	if err := json.Unmarshal(value, &stored); err != nil {
		return stored, fmt.Errorf("%w: the key %q was not written by baton", ErrFormat, k.format())
	}
	if stored.Version != formatVersion {
		return stored, fmt.Errorf("%w: it has version %d, and this program knows version %d",
			ErrFormat, stored.Version, formatVersion)
	}
	return stored, nil
}

type storedRecord struct {
	Incarnation uint64        `json:"incarnation"`
	Token       string        `json:"token"`
	Address     string        `json:"address"`
	Instance    uint64        `json:"instance"`
	Meta        []byte        `json:"meta,omitempty"`
	Lease       time.Duration `json:"lease"` // for watchers, who do not see the heartbeat
	Lift        uint64        `json:"lift,omitempty"`
}

func (e *era) encodeRecord(record directory.Record, token string, lease time.Duration) []byte {
	return encode(storedRecord{e.Incarnation, token, record.Address, record.Instance, record.Meta, lease, e.Lift})
}

func (k keys) decodeRecord(kv *mvccpb.KeyValue) (record directory.Record, stored storedRecord, err error) {
	if err := json.Unmarshal(kv.Value, &stored); err != nil {
		return record, stored, fmt.Errorf("%w: the key %q holds no record", ErrFormat, kv.Key)
	}
	return directory.Record{
		Name:    k.nameOfRecord(kv.Key),
		Epoch:   directory.Epoch{Incarnation: stored.Incarnation, Number: uint64(kv.CreateRevision) + stored.Lift},
		Address: stored.Address, Instance: stored.Instance, Meta: stored.Meta,
	}, stored, nil
}

func encode(value any) []byte {
	data, _ := json.Marshal(value) // plain fields cannot fail
	return data
}

func encodeBeat(lease time.Duration, load int) []byte {
	return fmt.Appendf(nil, "%d %d", int64(lease), load)
}

// decodeBeat gives an unreadable heartbeat the longest lease, which is the safe guess.
func decodeBeat(value []byte) (lease time.Duration, load int) {
	if _, err := fmt.Sscanf(string(value), "%d %d", &lease, &load); err != nil {
		return maxLease, 0
	}
	return lease, load
}
