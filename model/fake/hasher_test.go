package fake

import (
	"bytes"
	"crypto/sha256"
	"testing"
)

func TestHasherIsSHA256AtEveryLength(t *testing.T) {
	h := newHasher()
	for size := range 300 {
		message := bytes.Repeat([]byte{byte(size)}, size)
		if got, want := h.sum(append(h.message(), message...)), sha256.Sum256(message); got != want {
			t.Fatalf("%d bytes: got %x, want %x", size, got, want)
		}
	}
}

func BenchmarkRound(b *testing.B) {
	b.Run("hasher", func(b *testing.B) { newHasher().chain(digest{}, b.N) })
	b.Run("Sum256", func(b *testing.B) {
		var sum digest
		for range b.N {
			sum = sha256.Sum256(sum[:])
		}
	})
}
