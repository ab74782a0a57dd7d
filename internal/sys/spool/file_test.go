package spool

import (
	"bytes"
	"errors"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func (*stuck) Close() error { return nil }

func TestAHungDiskDelaysOneCommitAndLosesNothingThatFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &stuck{open: make(chan struct{})}
		f := NewFile(disk)
		began := time.Now()
		for range 100 {
			f.Append([]byte("a"))
			f.Commit()
		}
		if waited := time.Since(began); waited != commitTimeout {
			t.Errorf("the commits waited %v, want %v", waited, commitTimeout)
		}

		close(disk.open)
		synctest.Wait()
		f.Append([]byte("b"))
		f.Commit()
		if got := disk.got.String(); got != strings.Repeat("a", 100)+"b" {
			t.Errorf("after a commit, the file holds %q", got)
		}
		if err := f.Close(); err != nil {
			t.Error(err)
		}
	})
}

func TestAHungDiskEndsTheFileAtTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &stuck{open: make(chan struct{})}
		f := NewFile(disk)
		fits := bytes.Repeat([]byte("a"), maxUnwritten-1)
		for _, entry := range [][]byte{fits, []byte("too long"), []byte("b")} {
			f.Append(entry)
		}
		if err := f.Close(); err == nil {
			t.Error("a hung file was closed with no error")
		}
		close(disk.open)
		if err := f.Close(); !errors.Is(err, errBehind) || !strings.Contains(err.Error(), "2 later entries") {
			t.Errorf("Close gives %v", err)
		}
		if !bytes.Equal(disk.got.Bytes(), fits) {
			t.Errorf("the file has %d bytes, want %d", disk.got.Len(), len(fits))
		}
	})
}

type fullDisk struct{ writes int }

func (d *fullDisk) Write([]byte) (int, error) {
	d.writes++
	return 0, syscall.ENOSPC
}

func (*fullDisk) Close() error { return nil }

func TestAFullDiskEndsTheFile(t *testing.T) {
	disk := &fullDisk{}
	f := NewFile(disk)
	for range 3 {
		f.Append([]byte("a"))
		f.Commit()
	}
	if err := f.Close(); !errors.Is(err, syscall.ENOSPC) || disk.writes != 1 {
		t.Errorf("after %d writes, Close gives %v", disk.writes, err)
	}
}
