package holder

import "fernhollow.example/baton/internal/protocol/flow"

// sums is the checksum of a sequence of records at each of its lengths.
type sums struct {
	latest uint32   // so that a step need not read the slice
	at     []uint32 // by length, from 0
}

func newSums(expected int) sums { return sums{at: make([]uint32, 1, expected+1)} }

func (s *sums) push(sum uint32) { s.latest, s.at = sum, append(s.at, sum) }

func (s *sums) extend(records []byte, size int) {
	for ; len(records) > 0; records = records[size:] {
		s.push(flow.Extend(s.latest, records[:size]))
	}
}
