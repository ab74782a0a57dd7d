package tuning

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"

	"golang.org/x/sys/unix"
)

// Neighbours counts the processes of this program that are computing now, and may use just the same
// cores. Each locks a byte of the program's file meanwhile. Those in other containers are not seen.
type Neighbours struct {
	file           *os.File
	from, own, end int64
}

// NewNeighbours returns a member of the count, which is not computing yet.
func NewNeighbours() (*Neighbours, error) {
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		return nil, err
	}
	const span = 1 << 30
	from := int64(crc32.ChecksumIEEE(fmt.Append(nil, cores))) * span
	file, err := os.Open("/proc/self/exe")
	return &Neighbours{file, from, from + rand.Int64N(span), from + span}, err
}

// Begin returns how many are computing, this one included.
func (n *Neighbours) Begin() int {
	n.lock(unix.F_RDLCK)
	return 1 + countLocks(n.file, n.from, n.end)
}

// End follows Begin.
func (n *Neighbours) End() { n.lock(unix.F_UNLCK) }

func (n *Neighbours) lock(kind int16) {
	_ = unix.FcntlFlock(n.file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: n.own, Len: 1}) // without locks, each counts only itself
}
