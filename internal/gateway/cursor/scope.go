package cursor

import (
	"encoding/binary"

	"fernhollow.example/baton/internal/roster"
)

// This file has the part of a cursor that says where its gateway gives work, in a fleet that is divided. It is two
// words before the makers. The first is even, which no maker is, since instances are odd.

// cellBits hold any cell's number. A reach is below the number of cells, which leaves its highest bit for firstDeal.
const cellBits, firstDeal = 15, 1 << 14

func appendScope(raw []byte, scope roster.Scope, stages int) []byte {
	if scope.Cell == 0 {
		return raw
	}
	cells := scope.Cell<<cellBits | scope.Reach
	if scope.FirstDeal {
		cells |= firstDeal
	}
	raw = binary.LittleEndian.AppendUint32(padHolders(raw, stages), uint32(cells)<<1)
	return binary.LittleEndian.AppendUint32(raw, scope.Deal)
}

func cutScope(words []uint32, stages int) (rest []uint32, scope roster.Scope) {
	at := 2 * stages
	if len(words) < at+2 || words[at]%2 == 1 {
		return words, scope
	}
	cells := int(words[at] >> 1)
	scope = roster.Scope{Cell: cells >> cellBits, Reach: cells % firstDeal, FirstDeal: cells&firstDeal != 0, Deal: words[at+1]}
	return append(words[:at], words[at+2:]...), scope
}

// padHolders is for a generation with no route yet.
func padHolders(raw []byte, stages int) []byte {
	return append(raw, make([]byte, max(headBytes+2*stages*4-len(raw), 0))...)
}
