package wire

import (
	"math"
	"strings"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/model"
)

// This file says what a generation takes of a stage's memory. Gateways admit by it, and stages claim by it.

// Reservation is the memory that a binding takes at a stage once it has all its positions.
// State and outputs are kept in blocks, of which a short request fills only a part. The process may
// take half as much again as its limit, and a third more in blocks is within that.
func Reservation(spec model.Spec, stage, positions int) int64 {
	const fixed = 16 << 10
	logged := min(positions, LogPositions(spec, stage))
	inBlocks := blocks.Bytes(spec.StateBytes, positions) + blocks.Bytes(spec.OutBytes(stage), logged)
	unlogged := int64(positions-logged) * int64(spec.OutBytes(stage))
	return max(fixed+int64(positions)*PositionBytes(spec, stage)-unlogged, inBlocks*3/4)
}

// maxLogBytes is enough for a few full calls of a device with large activations.
const maxLogBytes = 256 << 20

// LogPositions is the most outputs that a binding needs memory for. Only a log that is copied must be whole.
func LogPositions(spec model.Spec, stage int) int {
	if CopiesLog(spec, stage) {
		return math.MaxInt32
	}
	return maxLogBytes / spec.OutBytes(stage)
}

// PositionBytes is the memory of one position of a long generation: its state, its output and their checksums.
func PositionBytes(spec model.Spec, stage int) int64 {
	return int64(spec.StateBytes + spec.OutBytes(stage) + 2*SumBytes)
}

// DecodedBytes is what an engine is taken to make of a request's fields, beside their text.
// It allows for maps and lists of anything, in Go or in Python, where a small value takes many times its text.
func DecodedBytes(fields model.Fields) int64 {
	const objectBytes, valueBytes = 320, 48
	count := func(mark string) int { return strings.Count(string(fields), mark) } // also those in strings, which is quick and safe
	return int64(2*len(fields) + objectBytes*count("{") + valueBytes*(count("[")+count(",")+count(":")))
}

// FieldsBytes is the memory of a running generation's fields.
func FieldsBytes(fields model.Fields) int64 { return int64(len(fields)) + DecodedBytes(fields) }

// NoteOverhead is the memory that a note takes beyond its bytes.
const NoteOverhead = 16

// Extras is the most memory that a generation's fields and notes can take, beside its [Reservation].
type Extras struct{ Fields, Notes int64 }

// At is the part that a stage holds.
func (e Extras) At(spec model.Spec, stage int) int64 {
	return e.Fields + NoteCopies(spec, stage)*e.Notes
}

// NoteCopies is how often a stage holds each note. An inexact model's only stage has both those that it gave and those that stand.
func NoteCopies(spec model.Spec, stage int) (copies int64) {
	if stage == spec.Stages-1 {
		copies++
	}
	if KeepsNotes(spec) && !SiftsNotes(spec, stage) {
		copies++
	}
	return copies
}

// Weight is the memory that a stage needs to go on with them, however much else is preempted. Notes and the text
// of fields cannot go to the disk, and must leave half for state. Fields are decoded again after each preemption.
func (e Extras) Weight(spec model.Spec, stage int) int64 { return 2*e.At(spec, stage) - e.Fields }
