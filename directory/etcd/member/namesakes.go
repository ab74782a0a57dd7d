package member

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
)

// Two processes can have one name, as when the old machine of a member that has moved starts again. The voters
// know which address has the seat. The other process is empty, and must not pass for a voter that has lost its disk.

// namesakeTime is how long a member stays out after it last heard another process of its name,
// so that it does not take that one's place during a restart.
const namesakeTime = time.Minute

// staysOut returns an error while another process has this member's seat. It then answers no survey.
func (m *Member) staysOut(ctx context.Context, search *search, course course, leader standing, others []standing) (err error) {
	defer func() { m.aside.Store(err != nil) }()
	self := m.standing()
	if leader.Voter {
		others = []standing{leader} // the others' memories may be older
	}
	if self.Voter && course != join { // a quorum may need its disk
		return nil
	}
	seat := self.seatElsewhere(others)
	if seat != "" && m.answers(ctx, peer{self.Name, seat}) {
		search.namesake = time.Now()
	}
	switch {
	case seat != "" && time.Since(search.namesake) < namesakeTime:
		return fmt.Errorf("%s is running at %s, or was in the last minute: stop one of the two", self.Name, seat)
	case seat != "" && course == join && len(self.Listed) == 1:
		return fmt.Errorf("its data folder is from %s at %s, whose directory still runs: list its peers, or empty the folder", self.Name, seat)
	}
	return nil
}

// seatElsewhere returns another address at which a voter knows this member, or "".
func (s standing) seatElsewhere(others []standing) string {
	for _, other := range others {
		if seat := other.Voters[s.Name]; other.Voter && seat != "" && seat != s.Peers[s.Name] {
			return seat
		}
	}
	return ""
}

// isDisownedBy reports whether this member is empty, and a voter both knows and lists its name at other addresses.
func (s standing) isDisownedBy(present []standing) bool {
	address := cmp.Or(s.Peers[s.Name], s.address)
	return !s.Voter && slices.ContainsFunc(present, func(other standing) bool {
		seat := other.Voters[s.Name]
		return other.Voter && seat != "" && seat != address && cmp.Or(other.Peers[s.Name], address) != address
	})
}
