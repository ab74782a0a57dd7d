package wire

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"fernhollow.example/baton/internal/base/codec"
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
	if _, _, err := new(Coder).Decode(new(Coder).encode(&Report{Costs: Costs{Bulk: -4}})); !errors.Is(err, codec.ErrMalformed) {
		t.Errorf("got %v", err)
	}
}

func TestDataWrittenOutMatchesItsFields(t *testing.T) {
	m := Data{Pair: Pair{Reader: 0x0102030405060708, Source: 0x1112131415161718}, From: 0x21222324, Count: 0x31323334}
	var head [dataBytes]byte
	m.put(&head)
	if want := new(Coder).encode(&m); !bytes.Equal(head[:], want) {
		t.Errorf("put gives %x, want %x", head, want)
	}
	if got, _, err := new(Coder).Decode(head[:]); err != nil || !reflect.DeepEqual(got, &m) || ReaderOf(head[:]) != m.Reader {
		t.Errorf("got %+v for %x, %v; want %+v", got, ReaderOf(head[:]), err, m)
	}
	head[dataBytes-1] = 0x80
	if _, _, err := new(Coder).Decode(head[:]); !errors.Is(err, codec.ErrMalformed) {
		t.Errorf("a count past the largest gives %v", err)
	}
}
