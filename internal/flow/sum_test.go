package flow

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

// Stages on different processors compare their checksums.
func TestExtendIsCRC32CAtEveryLengthAndAlignment(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, bytes := rand.New(source), make([]byte, 1<<20)
	_, _ = source.Read(bytes)
	check := func(more []byte) {
		sum := random.Uint32()
		if got, want := Extend(sum, more), crc32.Update(sum, castagnoli, more); got != want {
			t.Fatalf("%d bytes after %08x give %08x, want %08x", len(more), sum, got, want)
		}
	}
	for length := range 9000 {
		check(bytes[random.IntN(1000):][:length])
	}
	check(bytes)
}

func BenchmarkExtend(b *testing.B) {
	for _, size := range []int{minFolded - 8, minFolded, 8192} {
		more := make([]byte, size)
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				Extend(0, more)
			}
		})
	}
}
