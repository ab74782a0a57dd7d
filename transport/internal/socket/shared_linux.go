package socket

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const fixedSize = unix.F_SEAL_SHRINK | unix.F_SEAL_GROW | unix.F_SEAL_SEAL

var errNotShared = errors.New("the file is not the peer's ring")

// mapping is shared memory. If nobody closes it, the collector does.
type mapping struct {
	bytes   []byte
	cleanup runtime.Cleanup
}

func sharedName(token [16]byte) string { return fmt.Sprintf("baton-ring-%x", token) }

// createShared returns a file that has no path, and whose size cannot change.
func createShared(token [16]byte, size int) (*os.File, *mapping, error) {
	descriptor, err := unix.MemfdCreate(sharedName(token), unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, nil, err
	}
	file := os.NewFile(uintptr(descriptor), "ring")
	err = errors.Join(file.Chmod(0o600), file.Truncate(int64(size)))
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, fixedSize)
	}
	var memory *mapping
	if err == nil {
		memory, err = mapFile(file, size)
	}
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, memory, nil
}

// openShared maps what another process has created. That fails if it is another user's, or in another container.
// The same numbers may then mean any file here, so only one with the token in its name is opened.
func openShared(name ringName, size int) (*mapping, error) {
	path := fmt.Sprintf("/proc/%d/fd/%d", name.Process, name.Descriptor)
	if !leadsTo(path, name.Token) {
		return nil, errNotShared
	}
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NONBLOCK|unix.O_NOCTTY, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	seals, sealsErr := unix.FcntlInt(file.Fd(), unix.F_GET_SEALS, 0)
	info, statErr := file.Stat()
	// The writer may have closed its descriptor meanwhile, and used the number for another connection's ring.
	same := leadsTo(fmt.Sprintf("/proc/self/fd/%d", file.Fd()), name.Token)
	if sealsErr != nil || statErr != nil || !same || seals&fixedSize != fixedSize || info.Size() != int64(size) {
		return nil, errNotShared
	}
	return mapFile(file, size)
}

func leadsTo(path string, token [16]byte) bool {
	target, _ := os.Readlink(path)
	return target == "/memfd:"+sharedName(token)+" (deleted)"
}

func mapFile(file *os.File, size int) (*mapping, error) {
	bytes, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	m := &mapping{bytes: bytes}
	m.cleanup = runtime.AddCleanup(m, unmap, bytes)
	return m, nil
}

func (m *mapping) close() {
	m.cleanup.Stop()
	unmap(m.bytes)
	m.bytes = nil
}

func unmap(bytes []byte) { _ = unix.Munmap(bytes) } // fails only for what was never mapped
