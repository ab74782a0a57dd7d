package holder

import (
	"encoding/binary"
	"slices"

	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
)

// sums is the checksum of a sequence of records at each of its lengths.
type sums struct {
	latest uint32   // so that a step need not read the slice
	at     []uint32 // by length, from 0
}

func newSums(expected int) sums { return sums{at: make([]uint32, 1, expected+1)} }

func (s *sums) push(sum uint32) { s.latest, s.at = sum, append(s.at, sum) }

// skip adds some records of which only the last checksum is known. An import fills the others in.
func (s *sums) skip(count int, last uint32) {
	s.at = append(s.at, make([]uint32, count-1)...)
	s.push(last)
}

func (s *sums) truncate(length int) { s.latest, s.at = s.at[length], s.at[:length+1] }

// prefix returns a copy of the checksums up to a length.
func (s *sums) prefix(length int) sums {
	return sums{latest: s.at[length], at: slices.Clone(s.at[:length+1])}
}

func (s *sums) extend(records []byte, size int) {
	for ; len(records) > 0; records = records[size:] {
		s.push(flow.Extend(s.latest, records[:size]))
	}
}

// encode fills dst with the checksum up to each of the records from one on.
func (s *sums) encode(dst []byte, from int) {
	for i, sum := range s.at[from+1:][:len(dst)/wire.SumBytes] {
		binary.LittleEndian.PutUint32(dst[i*wire.SumBytes:], sum)
	}
}

// decode adds checksums that encode wrote.
func (s *sums) decode(src []byte) {
	for ; len(src) > 0; src = src[wire.SumBytes:] {
		s.push(binary.LittleEndian.Uint32(src))
	}
}

// sumAfter is the checksum after some records: the last of those that came with them, if any did.
func sumAfter(before uint32, sums, records []byte) uint32 {
	if len(sums) > 0 {
		return lastInSum(sums)
	}
	return flow.Extend(before, records)
}

// sumOutputs extends the checksums of a binding's log over some new outputs.
func (h *Holder) sumOutputs(b *binding, outputs []byte) {
	// Nobody reads the last stage's outputs below the first token. The model may have left anything there.
	for unread := b.firstToken() - (len(b.logSums.at) - 1); unread > 0 && len(outputs) > 0 && h.isLast(); unread-- {
		b.logSums.push(0)
		outputs = outputs[h.outBytes:]
	}
	if !h.sumsTokens {
		b.logSums.extend(outputs, h.outBytes)
		return
	}
	for _, sum := range b.inSums.at[len(b.logSums.at):][:len(outputs)/h.outBytes] {
		b.logSums.push(sum)
	}
}

// sumsToSend returns the checksums of a binding's log, if its readers cannot compute them.
func (h *Holder) sumsToSend(b *binding) []uint32 {
	if h.sumsTokens {
		return b.logSums.at
	}
	return nil
}
