package etcd

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/format"
	"fernhollow.example/baton/directory/etcd/internal/quiet"
	"fernhollow.example/baton/internal/jury"
)

// formatVersion numbers the layout below. Under the prefix:
//
//	format            a format.Stored
//	quiet             a duration; exists while a new or restarted directory grants nothing
//	pulse             the id of the reaper on duty, rewritten every 400 ms
//	probe             empty; rewritten by watchers while nobody renews
//	probe/NUMBER      the same, for those who wait for a name
//	silence           a duration; exists while the members' reaper hears from no node
//	closed            as a heartbeat; exists while a directory that has forgotten waits for the jurors from before
//	closed-all        the same, under the default prefix; a directory that begins meanwhile, under any prefix, is closed
//	closed-doubt      a quiet.Doubt; exists while members that have resumed from their disks wait for the jurors
//	closed-kept/NAME  as a heartbeat, with a client's id for its load; the free name is kept for that client
//	closed-freed/NAME#TOKEN  as a heartbeat; that claim has run out, and nobody has had the name since
//	closed-line/LINE#TOKEN  as a heartbeat; a process's place in the line for a free name
//	roll              a jury.Roll of the jurors from before
//	controls          the operators' cordons and shares, with a version of their own; outlasts eras
//	deals/VERSION     how a model version's gateways have divided the fleet; outlasts eras
//	deal-sums/VERSION a digest of that, so that a gateway can ask whether it has changed
//	books/VERSION/STAGE  a book of answers, with a format of its own; outlasts eras
//	drained/NAME      the epoch of the name's last holder that drained
//	names/NAME        a storedRecord; the revision that created it, plus its lift, is the epoch's number
//	notes/NAME        "INSTANCE NOTE", which no watch follows; deleted with the name
//	beats/NAME#TOKEN  the heartbeat: "LEASE LOAD", with the lease in nanoseconds
//	  ...TOKEN.KEY    one that has replaced it; with a jury, "RIDEOUT LOAD LEASE JUROR,JUROR"
//	  ...KEY.marked   what the reaper leaves of one with a jury. Nobody renews it, and its lease is the ride-out time
//	acks/TOKEN.KEY.marked/JUROR  empty; an acknowledgement of that mark
//	acks/doubt/REVISION/JUROR    empty; an answer to the doubt that was raised at that revision
//
// A reaper that knows no juries reads only a heartbeat's first two numbers, and so waits long enough.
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
func (k keys) closed() string          { return quiet.ClosedKey(string(k)) }
func (k keys) roll() string            { return string(k) + "roll" }
func (k keys) name(name string) string { return quiet.RecordKey(string(k), name) }
func (k keys) kept(name string) string { return k.closed() + "-kept/" + name }
func (k keys) line(line string) string { return k.closed() + "-line/" + line + "#" }
func (k keys) allFreed() string        { return k.closed() + "-freed/" }
func (k keys) doubt() string           { return quiet.DoubtKey(string(k)) }

// beats is the start of the heartbeat keys of all names with a prefix.
func (k keys) beats(prefix string) string     { return string(k) + "beats/" + prefix }
func (k keys) beat(name, token string) string { return k.beats(name) + "#" + token }

// freed takes no token for the start of all such keys of a name.
func (k keys) freed(name, token string) string { return k.allFreed() + name + "#" + token }

// markedSuffix ends the key of a heartbeat that has been marked.
const markedSuffix = ".marked"

// tokenOf returns what follows the name in a heartbeat's key.
func tokenOf(beat string) string { return beat[strings.LastIndexByte(beat, '#')+1:] }

// acks is the start of the acknowledgements' keys for all heartbeats with a prefix.
func (k keys) acks(beat string) string { return string(k) + "acks/" + tokenOf(beat) }

// answers is the start of the keys of the jurors' answers to a doubt. Each member that resumes raises that anew.
func (k keys) answers(raisedAt int64) string { return fmt.Sprintf("%s%d/", k.allAnswers(), raisedAt) }
func (k keys) allAnswers() string            { return string(k) + "acks/doubt/" }

// juryKey returns the number in a heartbeat's key that jurors vouch for, or 0.
func juryKey(beat string) uint64 {
	_, text, _ := strings.Cut(strings.TrimSuffix(tokenOf(beat), markedSuffix), ".")
	return decodeID(text)
}

// Ids are in base 36, so that a heartbeat with a full jury fits a relay's request.
func encodeID(id uint64) string { return strconv.FormatUint(id, 36) }

func decodeID(text string) uint64 {
	id, _ := strconv.ParseUint(text, 36, 64) // nobody answers for one that is unreadable
	return id
}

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
	Incarnation uint64          `json:"incarnation"`
	Token       string          `json:"token"`
	Address     string          `json:"address"`
	Instance    uint64          `json:"instance"`
	Meta        []byte          `json:"meta,omitempty"`
	Lease       time.Duration   `json:"lease"` // for watchers, who do not see the heartbeat
	Lift        uint64          `json:"lift,omitempty"`
	Juror       directory.Juror `json:"juror,omitzero"`
	Mark        *directory.Mark `json:"mark,omitempty"`
}

func encodeRecord(record directory.Record, by format.Numbering, token string, lease time.Duration) []byte {
	return encode(storedRecord{by.Incarnation, token, record.Address, record.Instance, record.Meta, lease, by.Lift, record.Juror, nil})
}

func (k keys) decodeRecord(kv *mvccpb.KeyValue) (record directory.Record, stored storedRecord, err error) {
	if err := json.Unmarshal(kv.Value, &stored); err != nil {
		return record, stored, fmt.Errorf("%w: the key %q holds no record", ErrFormat, kv.Key)
	}
	return directory.Record{
		Name:    k.nameOfRecord(kv.Key),
		Epoch:   directory.Epoch{Incarnation: stored.Incarnation, Number: uint64(kv.CreateRevision) + stored.Lift},
		Address: stored.Address, Instance: stored.Instance, Meta: stored.Meta, Juror: stored.Juror,
	}, stored, nil
}

func encode(value any) []byte {
	data, _ := json.Marshal(value) // plain fields cannot fail
	return data
}

// heartbeat is the value of such a key.
type heartbeat struct {
	lease  time.Duration
	load   int
	jurors []uint64
}

func (h heartbeat) encode() []byte {
	if len(h.jurors) == 0 {
		return fmt.Appendf(nil, "%d %d", int64(h.lease), h.load)
	}
	var ids []string
	for _, id := range h.jurors {
		ids = append(ids, encodeID(id))
	}
	return fmt.Appendf(nil, "%d %d %d %s", int64(jury.RideOut), h.load, int64(h.lease), strings.Join(ids, ","))
}

// decodeBeat gives an unreadable heartbeat the longest lease, which is the safe guess.
func decodeBeat(value []byte) (h heartbeat) {
	var lease time.Duration
	var ids string
	switch fields, _ := fmt.Sscanf(string(value), "%d %d %d %s", &h.lease, &h.load, &lease, &ids); fields {
	case 2:
		return h
	case 4:
		h.lease = lease
		for id := range strings.SplitSeq(ids, ",") {
			h.jurors = append(h.jurors, decodeID(id))
		}
		return h
	}
	return heartbeat{lease: jury.RideOut}
}
