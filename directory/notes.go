package directory

import "context"

// This file is for what a holder tells operators, and other nodes need not know. A change of its record wakes every
// watch, so a fleet would pay for that with the square of its size. No watch hears of a note.

// MaxNoteBytes is the longest note.
const MaxNoteBytes = 4 << 10

// Noter is a [Lease] that can keep a note beside its record.
type Noter interface {
	// SetNote replaces the note, which lasts until the name is freed or forgotten. After an error, it may yet be stored.
	SetNote(ctx context.Context, note []byte) error
}

// NoteStore is a [Directory] whose leases are Noters.
type NoteStore interface {
	// Notes returns all notes, by their holders' instances. Some of those may have left.
	Notes(ctx context.Context) (map[uint64][]byte, error)
}
