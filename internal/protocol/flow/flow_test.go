package flow

import (
	"bytes"
	"testing"
)

func TestRebaseGivesTheChecksumAfterAnotherLog(t *testing.T) {
	before, other := Extend(0, []byte("one log")), Extend(0, []byte("another"))
	for _, size := range []int{0, 1, 4096, 10000} {
		more := bytes.Repeat([]byte{7}, size)
		if got, want := Rebase(Extend(before, more), before, other, size), Extend(other, more); got != want {
			t.Errorf("after %d bytes: got %x, want %x", size, got, want)
		}
	}
}
