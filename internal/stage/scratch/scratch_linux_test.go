package scratch

import (
	"bytes"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
)

const mebibyte = 1 << 20

// onSmallDisk returns a real file that takes its disk to have 10 MiB, of which others have some.
func onSmallDisk(t *testing.T, others int64) *File {
	file, err := os.CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	f := newFile(file, func(file *os.File) (usage, error) {
		disk, err := measureDisk(file)
		return usage{size: 10 * mebibyte, free: 10*mebibyte - others - disk.own, own: disk.own}, err
	})
	t.Cleanup(f.Close)
	f.Run(t.Context(), func(event func(clock.Time)) bool {
		event(0)
		return true
	})
	return f
}

// write puts some MiB in the file, and returns how many of them it refused.
func write(f *File, count int) (refused int) {
	batch, done := make([]store.Transfer, count), make(chan struct{})
	for i := range batch {
		batch[i] = store.Transfer{Offset: int64(i) * mebibyte, Bytes: make([]byte, mebibyte)}
	}
	f.Write(batch, func(clock.Time) { close(done) })
	<-done
	for _, transfer := range batch {
		if transfer.Err != nil {
			refused++
		}
	}
	return refused
}

func TestTheFileLeavesRoomOnItsDisk(t *testing.T) {
	f := onSmallDisk(t, 4*mebibyte+mebibyte/2)
	if want := int64(3*mebibyte + mebibyte/2); f.Limit() != want {
		t.Errorf("the limit is %d, want %d", f.Limit(), want)
	}
	if refused := write(f, 8); refused != 3 {
		t.Errorf("%d of 8 MiB were refused, want 3", refused)
	}
}

func TestASmallWriteDoesNotChangeThreads(t *testing.T) {
	file, err := os.CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		f := newFile(file, func(*os.File) (usage, error) { return usage{size: 10 * mebibyte, free: 10 * mebibyte}, nil })
		defer f.Close()
		f.Run(t.Context(), func(func(clock.Time)) bool { return true })
		f.calls <- func() { <-t.Context().Done() } // keeps the other thread busy
		f.Write([]store.Transfer{{Bytes: []byte("state")}}, nil)
		synctest.Wait()
		written, err := os.ReadFile(file.Name())
		if f.secrecy.open(0, written); string(written) != "state" {
			t.Errorf("the file has %q (%v)", written, err)
		}
	})
}

func TestOnlyAFileThatTakesSpaceWatchesItsDisk(t *testing.T) {
	file, err := os.CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		var looks, others, own, wakes atomic.Int64
		f := newFile(file, func(*os.File) (usage, error) {
			looks.Add(1)
			return usage{size: 10 * mebibyte, free: 10*mebibyte - others.Load() - own.Load(), own: own.Load()}, nil
		})
		defer f.Close()
		f.Run(t.Context(), func(func(clock.Time)) bool { return wakes.Add(1) > 0 })
		time.Sleep(time.Minute)
		if looks.Load() > 2 {
			t.Errorf("an empty file looked at its disk %d times", looks.Load())
		}

		own.Store(mebibyte)
		f.Write([]store.Transfer{{Bytes: []byte{1}}}, nil)
		time.Sleep(time.Minute)
		others.Store(9 * mebibyte)
		before := wakes.Load()
		time.Sleep(2 * lookEvery)
		if f.Limit() != 0 || wakes.Load() == before {
			t.Errorf("on a full disk the limit is %d, and the store was woken %d times", f.Limit(), wakes.Load()-before)
		}
	})
}

func TestDiscardedSpaceIsFreed(t *testing.T) {
	f := onSmallDisk(t, 0)
	write(f, 4)
	f.Discard(0, mebibyte)
	f.Discard(3*mebibyte, mebibyte)
	write(f, 0)
	if own := f.lookAtDisk().own; own/mebibyte != 2 {
		t.Errorf("the file takes %d bytes, want 2 MiB", own)
	}
}

func TestATmpfsIsNoDisk(t *testing.T) {
	if _, err := os.Stat("/dev/shm"); err != nil {
		t.Skip("there is no /dev/shm")
	}
	if _, err := Create("/dev/shm"); !errors.Is(err, ErrInMemory) {
		t.Errorf("got %v", err)
	}
}

func TestTheFileHasNoneOfTheStatesBytes(t *testing.T) {
	f, done := onSmallDisk(t, 0), make(chan struct{})
	finished := func(clock.Time) { done <- struct{}{} }
	state := bytes.Repeat([]byte("a secret"), 1000)
	seen := map[string]bool{}
	for _, offset := range []int64{0, 0, mebibyte} {
		f.Write([]store.Transfer{{Offset: offset, Bytes: state}}, finished)
		<-done
		raw := make([]byte, len(state))
		if _, err := f.file.ReadAt(raw, offset); err != nil {
			t.Fatal(err)
		}
		if bytes.Contains(raw, []byte("secret")) || seen[string(raw)] {
			t.Errorf("at %d, the file has the state, or the same bytes as after an earlier write", offset)
		}
		seen[string(raw)] = true
		read := store.Transfer{Offset: offset, Bytes: make([]byte, len(state))}
		f.Read(&read, finished)
		if <-done; read.Err != nil || bytes.Count(read.Bytes, []byte("a secret")) != 1000 {
			t.Errorf("at %d, other bytes come back: %v", offset, read.Err)
		}
	}
}

func BenchmarkSeal(b *testing.B) {
	s, chunk := newSecrecy(), make([]byte, 256<<10)
	b.SetBytes(int64(len(chunk)))
	for b.Loop() {
		s.seal(0, chunk)
	}
}
