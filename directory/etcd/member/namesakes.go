package member

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"
)

// Two processes can have one name, as when the old machine of a member that has moved starts again. The voters
// know which address has the seat. The other process is empty, and must not pass for a voter that has lost its disk.

// namesakeTime is how long a member stays out after it last heard another process of its name,
// so that it does not take that one's place during a restart.
const namesakeTime = time.Minute

// namesake is a process that has been heard in this member's seat.
type namesake struct {
	address string
	heardAt time.Time
	// missed is for how long a leader has been there without it. An outage does not count: the namesake may be booting too.
	missed time.Duration
	ledAt  time.Time // of the last survey, if that found a leader
}

func (n *namesake) hear(address string, now time.Time) { *n = namesake{address: address, heardAt: now} }

// miss counts the time between two surveys that both found a leader.
func (n *namesake) miss(led bool, now time.Time) {
	if !led {
		n.ledAt = time.Time{}
		return
	}
	n.missed += now.Sub(cmp.Or(n.ledAt, now))
	n.ledAt = now
}

// lostSeat says that a member, while at one address, learned of another process in its seat. Only a leader can give
// the seat back: without one, an absent namesake may be about to boot.
type lostSeat struct {
	At string `json:"at"`
	To string `json:"to"`
}

// readLostSeat returns the address of the namesake that the folder knows of, if any.
func (d *disk) readLostSeat() string {
	var lost lostSeat
	if data, err := os.ReadFile(d.path(lostSeatFile)); err != nil || json.Unmarshal(data, &lost) != nil || lost.At != d.peers[d.mark.Name] {
		return ""
	}
	return lost.To
}

// noteLostSeat stores the address of a namesake, or that there is none.
func (d *disk) noteLostSeat(to string) {
	var err error
	if to == "" {
		err = os.RemoveAll(d.path(lostSeatFile)) // the folder is flushed before the member counts as a voter here
	} else if to != d.seatLostTo {
		err = d.replace(lostSeatFile, lostSeat{At: d.peers[d.mark.Name], To: to})
	}
	if err != nil {
		d.log.Warn("cannot note who has this member's seat", "error", err)
	}
	d.seatLostTo = to
}

// noteSuccessor comes before an old folder is erased. If the log got further at another address, the seat has moved on.
func (d *disk) noteSuccessor(others []standing) {
	self := d.standing()
	witnesses := slices.DeleteFunc(slices.Clone(others), func(other standing) bool { return !forgot(self, []standing{other}) })
	if voters := self.seatedElsewhere(witnesses); voters != nil && self.movedFrom == "" {
		d.noteLostSeat(voters[self.Name])
	}
}

// staysOut returns an error while another process has this member's seat. It then answers no survey.
func (m *Member) staysOut(ctx context.Context, known *namesake, course course, leader standing, others []standing) (err error) {
	defer func() { m.aside.Store(err != nil) }()
	self := m.standing()
	if leader.Voter { // the others' memories may be older
		others = []standing{leader}
		if leader.Voters[self.Name] == self.Peers[self.Name] {
			*known = namesake{}
			return nil
		}
	}
	var voters map[string]string
	if !self.Voter || course == join { // or else a quorum may need its disk
		voters = self.seatedElsewhere(others)
	}
	if voters != nil && self.Voter && leader.Voter && self.movedFrom == "" { // a move left this folder behind
		m.disk.noteLostSeat(voters[self.Name])
	}
	// Those who told of the seat may be down by now.
	if seat := cmp.Or(voters[self.Name], known.address); seat != "" && m.answers(ctx, peer{self.Name, seat}) {
		known.hear(seat, time.Now())
		if voters != nil && !self.Voter {
			m.disk.noteVoters(voters) // so that it finds them after a restart too
		}
		if voters != nil {
			m.disk.noteLostSeat(seat)
		}
	}
	lost := m.disk.seatLostTo != "" && self.movedFrom == "" // a folder that moves brings its seat along
	known.miss(lost && leader.Voter, time.Now())
	switch {
	case time.Since(known.heardAt) < namesakeTime:
		return fmt.Errorf("%s is running at %s, or was in the last minute: stop one of the two", self.Name, known.address)
	case lost && !leader.Voter:
		return fmt.Errorf("%s has run at %s, so this process waits for a leader: if that directory is gone for good, empty the data folder",
			self.Name, m.disk.seatLostTo)
	case lost && known.missed < namesakeTime:
		return fmt.Errorf("%s has run at %s, so this process gives it a minute to return: if it is gone for good, wait, or empty the data folder",
			self.Name, m.disk.seatLostTo)
	case voters != nil && course == join && len(self.Listed) == 1:
		return fmt.Errorf("its data folder is from %s at %s, whose directory still runs: list its peers, or empty the folder", self.Name, voters[self.Name])
	}
	return nil
}

// seatedElsewhere returns the voters of a member with data that knows this one at another address, or nil.
func (s standing) seatedElsewhere(others []standing) map[string]string {
	for _, other := range others {
		if seat := other.Voters[s.Name]; other.Voter && seat != "" && seat != s.Peers[s.Name] {
			return other.Voters
		}
	}
	return nil
}

// isDisownedBy reports whether this member is empty, and a voter knows its name at another address. A voter that lists
// it here may be waiting for it to move in, unless it has served with that list, which may then be from before a move.
func (s standing) isDisownedBy(present []standing) bool {
	address := cmp.Or(s.Peers[s.Name], s.address)
	return !s.Voter && slices.ContainsFunc(present, func(other standing) bool {
		seat := other.Voters[s.Name]
		awaited := cmp.Or(other.Peers[s.Name], address) == address && other.Seated[s.Name] != address
		return other.Voter && seat != "" && seat != address && !awaited
	})
}
