package scratch

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file leaves room on the disk for its other users, such as the directory and other stages.

const (
	// A fifth of the disk stays free, or maxReserve of a large one.
	reserveShare = 5
	maxReserve   = 8 << 30
	// lookEvery is how soon the file notices that others have taken space, or given it back.
	lookEvery = time.Second
)

var errNoRoom = errors.New("the disk is short of free space")

// usage is the bytes of a disk: all of them, the free ones, and those of the file.
type usage struct{ size, free, own int64 }

func (u usage) reserve() int64 { return min(u.size/reserveShare, maxReserve) }

func measureDisk(file *os.File) (usage, error) {
	var disk unix.Statfs_t
	var own unix.Stat_t
	err := control(file, func(descriptor int) error {
		return errors.Join(unix.Fstatfs(descriptor, &disk), unix.Fstat(descriptor, &own))
	})
	const statBlock = 512
	block := uint64(disk.Bsize)
	return usage{size: int64(disk.Blocks * block), free: int64(disk.Bavail * block), own: own.Blocks * statBlock}, err
}

// control keeps the file from being closed while its descriptor is used.
func control(file *os.File, use func(descriptor int) error) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	var useErr error
	err = raw.Control(func(descriptor uintptr) { useErr = use(int(descriptor)) })
	return errors.Join(err, useErr)
}

// Limit implements store.SharedDisk.
func (f *File) Limit() int64 { return f.limit.Load() }

// lookAtDisk updates the limit. A disk that does not tell its size counts as having room.
func (f *File) lookAtDisk() usage {
	disk, err := f.measure(f.file)
	if err != nil || disk.size == 0 {
		return usage{}
	}
	f.limit.Store(max(disk.own+disk.free-disk.reserve(), 0))
	return disk
}

// checkRoom is for writes that the store began under an older limit. They may use half of the reserve.
func (f *File) checkRoom() error {
	if disk := f.lookAtDisk(); disk.free < disk.reserve()/2 {
		return errNoRoom
	}
	return nil
}

// watchDisk wakes the store when it has to give space back, even if it is idle.
func (f *File) watchDisk(ctx context.Context) {
	looks := time.NewTicker(lookEvery)
	defer looks.Stop()
	for {
		select {
		case <-looks.C:
		case <-ctx.Done():
			return
		}
		disk := f.lookAtDisk()
		if disk.own > f.Limit() {
			f.do(func(clock.Time) {})
		}
		if disk.own == 0 && disk.free > 2*disk.reserve() {
			// An empty file has nothing to give back, and a write looks for itself.
			select {
			case <-f.written:
			case <-ctx.Done():
			}
		}
	}
}
