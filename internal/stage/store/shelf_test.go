package store

import (
	"bytes"
	"testing"
)

func TestParcelsShareChunksAndGiveThemBack(t *testing.T) {
	s := New(Config{ChunkBytes: 16})
	shelf := s.NewShelf()
	var parcels []*Parcel
	sizes, total := []int{3, 13, 40, 1, 16}, 0
	content := func(i int) []byte { return bytes.Repeat([]byte{byte(i + 1)}, sizes[i]) }
	for i, size := range sizes {
		parcels, total = append(parcels, shelf.Put(content(i), 0)), total+size
	}
	if s.Memory() != int64(total) {
		t.Errorf("%d bytes take %d", total, s.Memory())
	}
	for _, i := range []int{2, 4, 0, 3, 1} {
		if got, lost := shelf.Get(parcels[i], 0); lost || !bytes.Equal(got, content(i)) || shelf.InMemory(parcels[i]) != sizes[i] {
			t.Errorf("parcel %d is %v, with %d bytes in memory", i, got, shelf.InMemory(parcels[i]))
		}
		shelf.Remove(parcels[i], 0)
	}
	if s.Memory() != 0 {
		t.Errorf("an empty shelf takes %d bytes", s.Memory())
	}
}
