package flow

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestAppendedReadsATokenFromTwoChecksums(t *testing.T) {
	random, before := rand.New(rand.NewPCG(1, 2)), uint32(0)
	for i := range 1000 {
		token := random.Uint32() >> (i % 33)
		after := Extend(before, binary.LittleEndian.AppendUint32(nil, token))
		if got := Appended(before, after); got != token {
			t.Fatalf("from %x to %x: got %x, want %x", before, after, got, token)
		}
		before = after
	}
}
