package member

import (
	"fmt"
	"slices"
	"time"
)

const (
	// lateWitnessTime is how long a member waits for the rest before it resumes with a bare
	// quorum. One of them may know that its disk is old.
	lateWitnessTime = 400 * time.Millisecond
	// lastWitnessTime is how long it waits for the only members that could know that. A restart must not
	// depend on one member, so it then resumes. Streams outlast this and the quiet time that follows.
	lastWitnessTime = 10 * time.Second
	// electionTime is how long it waits for a quorum that runs to elect a leader. That allows for one split vote.
	electionTime = 5 * electionTimeout
)

// course is what a member should do.
type course int

const (
	// stayOut until more members come or the operator gives an [Order].
	stayOut course = iota
	// resume from the member's own disk, with its id and its vote.
	resume
	// join a leader's cluster with an empty disk and a new id, and vote only once caught up.
	join
	// found a new cluster, and so a new incarnation.
	found
)

// plan is a course with its terms.
type plan struct {
	course course
	leader standing      // that it follows, if any
	after  time.Duration // how long the plan must have stood before the member acts on it
	why    string        // the member does not serve until then
}

// decide makes a plan from the standings of the members that answered, of whom only confirmed leaders
// say that they lead. A member keeps its disk unless a working cluster has no place for it.
func decide(self standing, others []standing) plan {
	present := append([]standing{self}, others...)
	leader, led := chooseLeader(self, present)
	switch {
	case led && self.hasDataOf(leader.Cluster) && slices.Contains(leader.voterIDs, self.id):
		return plan{course: resume, leader: leader}
	case led:
		return plan{course: join, leader: leader}
	case self.completesQuorum(present):
		return planRevival(self, others)
	default:
		return planFounding(self, present)
	}
}

// chooseLeader returns the leader of the member's own cluster, or else that of the largest that it may go over to.
func chooseLeader(self standing, present []standing) (leader standing, ok bool) {
	for _, one := range present {
		switch {
		case !one.Leading || !one.Voter:
		case self.hasDataOf(one.Cluster):
			return one, true
		case self.mayBeNeededBeside(one, present) && !one.supersedes(self, present):
		case !ok || len(one.Voters) > len(leader.Voters):
			leader, ok = one, true
		}
	}
	return leader, ok
}

// mayBeNeededBeside reports whether this member's cluster could have a quorum without the voters of another.
func (s standing) mayBeNeededBeside(leader standing, present []standing) bool {
	known := slices.Clone(present)
	for name, address := range leader.Voters {
		known = append(known, standing{Name: name, address: address})
	}
	return s.Voter && s.Voters.mayMostly(known, s.sharesDataWith)
}

// supersedes reports whether this member leads a directory beside which that of another must not serve.
func (s standing) supersedes(other standing, present []standing) bool {
	rival := s.Leading && s.Voter && s.Cluster != other.Cluster
	return rival && (s.outranks(other) || s.hasReplaced(other, present))
}

// hasReplaced reports whether this member's directory was founded in place of another member's, as after a
// reset: it has that member's name at a new address, and the seats that they share have all gone over to it.
func (s standing) hasReplaced(other standing, present []standing) bool {
	wentOver := other.Voters.count(present, s.sharesDataWith) > 0 && s.Voters.count(present, other.sharesDataWith) == 0
	return wentOver && s.Voters.elsewhere(other) != ""
}

// outranks reports whether this member's directory is larger than that of one whom it wants as a member.
// Two can arise while the lists of peers differ, and the smaller one must end.
func (s standing) outranks(other standing) bool {
	wanted := s.Peers.hold(other) || s.Voters.hold(other)
	return wanted && len(s.Voters) > len(other.Voters)
}

// completesQuorum reports whether most voters may be present with this member's data. Any list or record
// will do: each may be a change behind after a loss of power, and Raft counts the votes anyway.
func (s standing) completesQuorum(present []standing) bool {
	return s.Voter && slices.ContainsFunc(present, func(one standing) bool {
		return one.Voters.mostly(present, s.sharesDataWith) || one.Peers.mostly(present, s.sharesDataWith)
	})
}

// planRevival is for a member that completes a quorum, and has no leader to say whether its disk is current.
func planRevival(self standing, others []standing) plan {
	rest := self.Voters.without(self.Name)
	original := func(other standing) bool { return !other.Copied && self.sharesDataWith(other) }
	running := func(other standing) bool { return other.Running && self.sharesDataWith(other) }
	switch {
	case self.Copied && rest.absent(others) > 0:
		return plan{why: fmt.Sprintf("its data folder is a copy, and only a leader or all of %v can tell whether it is old", rest.names())}
	case self.Copied && self.Voters.mostly(others, original):
		// Their notes may lack its last writes, and its vote could then elect a log without those.
		return plan{why: "its data folder is a copy, so it is waiting for the others to elect a leader"}
	case !self.isVouchedFor(others):
		why := fmt.Sprintf("it is waiting for %v, who can tell whether its data folder is old", self.witnesses().names())
		return plan{course: resume, after: lastWitnessTime, why: why}
	case self.Voters.mostly(others, running):
		return plan{course: resume, after: electionTime, why: "it is waiting for the others to elect a leader"}
	case rest.absent(others) > 0:
		return plan{course: resume, after: lateWitnessTime, why: "it is giving the other members a moment to start"}
	default:
		return plan{course: resume}
	}
}
