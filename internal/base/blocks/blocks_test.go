package blocks_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"fernhollow.example/baton/internal/base/blocks"
)

func TestAnArrayAgreesWithASlice(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for _, size := range []int{0, 1, 4, 3000, 300 << 10} { // 128, 64 and 1 to a block
		array := blocks.NewPool(size).NewArray()
		for range 2 { // the second time, on used blocks
			var want []byte
			for kept, length := 0, 0; length < 1000 && len(want) < 4<<20; {
				count := 1 + random.IntN(min(200, 1+1<<20/(size+1)))
				more := make([]byte, count*size)
				_, _ = source.Read(more)
				array.Append(more, count)
				want, length = append(want, more...), length+count

				got := make([]byte, (length-kept)*size)
				array.CopyTo(got, kept, length-kept)
				if array.Len() != length || !bytes.Equal(got, want[kept*size:]) || !bytes.Equal(array.At(kept), got[:size]) {
					t.Fatalf("records of %d bytes: %d to %d differ", size, kept, length)
				}
				kept += random.IntN(length - kept)
				array.Forget(kept)
			}
			array.Free()
		}
	}
}

func TestRecordsStayInPlaceAndSpaceCountsOnlyOnceCommitted(t *testing.T) {
	array := blocks.NewPool(1).NewArray()
	array.Append([]byte("a"), 1)
	first := array.At(0)
	room, count := array.Space(1000)
	if count != len(room) || count < 1 || count >= 1000 || array.Len() != 1 {
		t.Fatalf("got room for %d in %d bytes, at length %d", count, len(room), array.Len())
	}
	room[0] = 'b'
	array.Commit(1)
	array.Append(make([]byte, 1000), 1000)
	if &first[0] != &array.At(0)[0] || string(array.At(1)) != "b" {
		t.Error("a record moved or changed")
	}
}

func TestForgettingKeepsTheLaterRecords(t *testing.T) {
	want := make([]byte, 512)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	for _, forgotten := range []int{0, 130, 512} {
		array := blocks.NewPool(1).NewArray()
		array.Append(want, len(want))
		array.Forget(forgotten)
		if array.First() != forgotten/128*128 {
			t.Fatalf("after Forget(%d), the first record is %d", forgotten, array.First())
		}
		got := make([]byte, len(want)-array.First())
		array.CopyTo(got, array.First(), len(got))
		if !bytes.Equal(got, want[array.First():]) {
			t.Errorf("after Forget(%d), the other records have changed", forgotten)
		}
	}
}

func TestAnArrayGoesOnAfterSkippedRecords(t *testing.T) {
	for _, skipped := range []int{0, 5, 125, 1000} {
		array := blocks.NewPool(1).NewArray()
		array.Append([]byte("abc"), 3)
		array.Skip(skipped)
		array.Prefetch()
		array.Append(bytes.Repeat([]byte("d"), 200), 200)
		got := make([]byte, 200)
		array.CopyTo(got, 3+skipped, 200)
		if array.First() != 3+skipped || array.Len() != 203+skipped || bytes.Count(got, []byte("d")) != 200 {
			t.Errorf("after %d skipped, records %d to %d are %q", skipped, array.First(), array.Len(), got)
		}
	}
}
