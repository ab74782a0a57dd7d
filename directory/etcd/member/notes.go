package member

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc64"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// keptSeals reach back further than the database on the disk is ever behind.
const keptSeals = 16

// notes are what a serving member has seen, by which it and the others judge their disks after a restart.
type notes struct {
	ID          uint64            `json:"id"` // of the member that took them
	Witnessed   map[string]uint64 `json:"witnessed"`
	WitnessedIn map[string]uint64 `json:"witnessed_in,omitempty"`
	Beside      []string          `json:"beside"`
	Seated      map[string]string `json:"seated,omitempty"` // unused, but part of the sum in notes of release 4184008
	Seals       []seal            `json:"seals"`
	// File is the one that they were written to.
	File fileID `json:"file"`
	Sum  uint64 `json:"sum"` // of the fields above, so that release 4184008 can check it too
	// Changed stands in for File on a file system that numbers its inodes anew at each mount.
	// There, as on some FUSE mounts, a change of owner or a flush of over 0.5 s makes the folder count as a copy.
	Changed changeTimes `json:"changed,omitzero"`

	copied bool // as in standing
}

// fileID tells a file from a copy of it. A file system may use an inode again, and may not know the time.
type fileID struct {
	Inode uint64 `json:"inode"`
	Born  int64  `json:"born"`
}

// changeTimes are the ctimes of two files. They outlast a mount, and no copy can keep them.
type changeTimes struct {
	Mark  int64 `json:"mark"`
	Notes int64 `json:"notes"`
}

// isCopy reports whether the folder's notes are not the file that the member wrote.
func (d *disk) isCopy(noted notes) bool {
	if noted.File == identify(d.path(notesFile)) {
		return false
	}
	// A restore that skips unchanged files leaves the mark alone. The notes' time was read before their flush.
	lag := time.Duration(changeTime(d.path(notesFile)) - noted.Changed.Notes)
	return noted.Changed.Mark != changeTime(d.path(voterFile)) || lag.Abs() > witnessInterval
}

func changeTime(path string) int64 {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat) // without it, only the inode counts
	return stat.Ctim.Nano()
}

func (n notes) sum() uint64 {
	n.Sum, n.Changed = 0, changeTimes{}
	data, _ := json.Marshal(n) // plain fields cannot fail
	return crc64.Checksum(data, crcTable)
}

// readNotes returns none for a member that has not served yet.
func (d *disk) readNotes(id uint64) (noted notes, err error) {
	data, err := os.ReadFile(d.path(notesFile))
	if errors.Is(err, fs.ErrNotExist) {
		return notes{}, nil
	} else if err != nil {
		return notes{}, err
	}
	if json.Unmarshal(data, &noted) != nil || noted.Sum != 0 && noted.Sum != noted.sum() {
		return notes{}, fmt.Errorf("%s is damaged", notesFile)
	}
	if noted.ID != id {
		return notes{}, nil
	}
	noted.copied = d.isCopy(noted)
	return noted, nil
}

// forgetBeyond drops what was witnessed past a position that this member has caught up to. Only committed
// entries are witnessed, so that is wrong, and would cost another member its disk at each of its restarts.
func (d *disk) forgetBeyond(reached position) {
	self := d.standing()
	self.sightings = self.sightingsUpTo(reached)
	d.setStanding(self)
}

// takeNotes stores how far the others' logs have got, and any new seal. It also times the flush.
func (d *disk) takeNotes(others []standing, sealed []seal) {
	self := d.standing()
	shown := map[string]position{}
	for _, other := range others {
		// The log of one that does not serve may end in entries that a leader will take back.
		if self.isServedBy(other) {
			shown[other.Name] = other.position()
		}
	}
	self.sightings, self.Copied = self.addSightings(shown), false
	if len(shown)+1 > len(self.Voters)/2 { // with fewer, it writes nothing more
		self.beside = slices.Sorted(maps.Keys(shown))
	}
	d.seals = slices.Compact(append(d.seals[max(0, len(d.seals)+len(sealed)-keptSeals):], sealed...))
	d.flushing.Wait()
	began := time.Now()
	err := d.swap(notesFile, func(path string) any {
		noted := notes{
			ID: self.id, Witnessed: self.Witnessed, WitnessedIn: self.WitnessedIn, Beside: self.beside,
			Seals: d.seals, File: identify(path), Changed: changeTimes{changeTime(d.path(voterFile)), changeTime(path)},
		}
		noted.Sum = noted.sum()
		return noted
	})
	self.Flushes = [2]time.Duration{self.Flushes[1], time.Since(began)}
	// This runs beside the wait for the next survey, since on a slow disk it would hold up a leader's hand-over.
	d.flushing.Go(func() { _ = flush(d.root) }) // failing that, a loss of power may leave older notes
	if err != nil {
		d.log.Debug("cannot note the other members' progress", "error", err)
	}
	d.setStanding(self)
}
