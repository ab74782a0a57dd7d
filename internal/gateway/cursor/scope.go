package cursor

import (
	"encoding/binary"

	"fernhollow.example/baton/internal/roster"
)

// This file has the part of a cursor that says where its gateway gives work, in a fleet that is divided. It is two
// words before the makers. The first is even, which no maker is, since instances are odd.

// cellBits hold any cell's number.
const cellBits = 15

func appendScope(raw []byte, scope roster.Scope, stages int) []byte {
	if scope.Cell == 0 {
		return raw
	}
	raw = binary.LittleEndian.AppendUint32(padHolders(raw, stages), uint32(scope.Cell<<cellBits|scope.Reach)<<1)
	return binary.LittleEndian.AppendUint32(raw, scope.Deal)
}

func cutScope(words []uint32, stages int) (rest []uint32, scope roster.Scope) {
	at := 2 * stages
	if len(words) < at+2 || words[at]%2 == 1 {
		return words, scope
	}
	cells := int(words[at] >> 1)
	scope = roster.Scope{Cell: cells >> cellBits, Reach: cells % (1 << cellBits), Deal: words[at+1]}
	return append(words[:at], words[at+2:]...), scope
}

// padHolders is for a generation with no route yet.
func padHolders(raw []byte, stages int) []byte {
	return append(raw, make([]byte, max(headBytes+2*stages*4-len(raw), 0))...)
}
