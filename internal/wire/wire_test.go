package wire

import (
	"bytes"
	"errors"
	"testing"

	"fernhollow.example/baton/internal/codec"
)

// FuzzDecode checks that whatever decodes has one encoding, and that no part of that decodes.
func FuzzDecode(f *testing.F) {
	for kind := range byte(len(makers) + 1) {
		f.Add(append([]byte{kind}, make([]byte, 200)...))
		f.Add(append([]byte{kind}, bytes.Repeat([]byte{1, 0, 0, 0}, 50)...))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		m, payload, err := new(Coder).Decode(input)
		if err != nil {
			return
		}
		encoded := new(Coder).encode(m)
		again, _, err := new(Coder).Decode(encoded)
		if err != nil || len(encoded)+len(payload) != len(input) || !bytes.Equal(new(Coder).encode(again), encoded) {
			t.Fatalf("%T%+v came back as %+v, %v", m, m, again, err)
		}
		if _, _, err := new(Coder).Decode(encoded[:len(encoded)-1]); err == nil {
			t.Errorf("a %T decodes without its last byte", m)
		}
	})
}

// An owner divides by the cost plus a little.
func TestANegativeCostIsMalformed(t *testing.T) {
	if _, _, err := new(Coder).Decode(new(Coder).encode(&Report{Cost: -4})); !errors.Is(err, codec.ErrMalformed) {
		t.Errorf("got %v", err)
	}
}
