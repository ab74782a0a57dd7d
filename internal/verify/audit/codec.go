package audit

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// A record file is a line of JSON (the header), then entries back to back, then zeros:
//
//	entry = length:2 body check:1
//	body  = kind:1 slot:2 mask:uvarint time:varint delta:varint... [name]
//
// An event mostly repeats the last one of its kind and generation, so both sides keep that one in
// a slot, and the body has only the fields that differ: a bit of the mask for each. A step takes
// about 10 bytes. The check is never zero, so an entry that was cut short is not mistaken for one.
const (
	slots        = 1 << 12
	numbers      = 10
	nameBit      = 1 << numbers
	lengthBytes  = 2
	maxName      = 1024
	maxEntrySize = 256 + maxName
)

// closed is the last entry of a file whose process ended in good order. Its Value is 1 if a drain had ended in time.
const closed record.Kind = 255

var errDamaged = errors.New("damaged entry")

// fields is an event without its kind and time. The numbers that change most come first.
type fields struct {
	numbers [numbers]uint64
	name    string
}

func fieldsOf(e *record.Event) fields {
	return fields{name: e.Name, numbers: [numbers]uint64{
		uint64(e.From), e.Value, uint64(e.Count), e.Generation, e.Binding, e.Source,
		e.Epoch.Number, uint64(e.Stage), e.Epoch.Incarnation, uint64(e.Until),
	}}
}

func (f *fields) event(kind record.Kind, at clock.Time) record.Event {
	n := &f.numbers
	return record.Event{
		Kind: kind, At: at, Name: f.name,
		From: int(n[0]), Value: n[1], Count: int(n[2]), Generation: n[3], Binding: n[4], Source: n[5],
		Epoch: directory.Epoch{Number: n[6], Incarnation: n[8]}, Stage: int(n[7]), Until: clock.Time(n[9]),
	}
}

// codec is what the writer and the reader of one file both remember.
type codec struct {
	at   clock.Time
	last [slots]fields
}

// appendBody encodes an event.
func (c *codec) appendBody(dst []byte, e *record.Event) []byte {
	const spread = 0x9e3779b97f4a7c15
	slot := uint16((e.Generation*spread+uint64(e.Kind))*spread>>32) % slots
	old, now := &c.last[slot], fieldsOf(e)
	var mask uint64
	for i := range numbers {
		if now.numbers[i] != old.numbers[i] {
			mask |= 1 << i
		}
	}
	if now.name != old.name {
		mask |= nameBit
	}
	dst = binary.LittleEndian.AppendUint16(append(dst, byte(e.Kind)), slot)
	dst = binary.AppendVarint(binary.AppendUvarint(dst, mask), int64(e.At-c.at))
	for i := range numbers {
		if mask&(1<<i) != 0 {
			dst = binary.AppendVarint(dst, int64(now.numbers[i]-old.numbers[i]))
		}
	}
	if mask&nameBit != 0 {
		dst = append(dst, now.name[:min(len(now.name), maxName)]...)
	}
	*old, c.at = now, e.At
	return dst
}

// decodeBody is the inverse of appendBody.
func (c *codec) decodeBody(body []byte) (record.Event, error) {
	if len(body) < 3 {
		return record.Event{}, errDamaged
	}
	kind, last := record.Kind(body[0]), &c.last[binary.LittleEndian.Uint16(body[1:])%slots]
	mask, n := binary.Uvarint(body[3:])
	if n <= 0 {
		return record.Event{}, errDamaged
	}
	body = body[3+n:]
	elapsed, n := binary.Varint(body)
	for i := 0; i < numbers && n > 0; i++ {
		if mask&(1<<i) != 0 {
			var delta int64
			body = body[n:]
			delta, n = binary.Varint(body)
			last.numbers[i] += uint64(delta)
		}
	}
	if n <= 0 {
		return record.Event{}, errDamaged
	}
	if mask&nameBit != 0 {
		last.name = string(body[n:])
	}
	c.at += clock.Time(elapsed)
	return last.event(kind, c.at), nil
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checkByte(body []byte) byte { return byte(crc32.Checksum(body, castagnoli)%255) + 1 }
