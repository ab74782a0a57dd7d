package member

import (
	"strings"
	"testing"
	"time"
)

func TestDecide(t *testing.T) {
	empty := func(name string) standing { return standing{Name: name} }
	voter := func(name string, cluster uint64) standing { return standing{Name: name, Cluster: cluster, Voter: true} }
	leader := func(name string) standing {
		return standing{Name: name, Cluster: 1, Voter: true, Leading: true, voterIDs: []uint64{7}}
	}
	seated := standing{Name: "a", Cluster: 1, Voter: true, id: 7}
	founder := func(name string) standing { return standing{Name: name, Cluster: 9, Leading: true} }

	for _, test := range []struct {
		story   string
		size    int
		present []standing // the first decides
		want    course
		leader  string
	}{
		{"a good disk is kept", 3, []standing{seated, leader("b")}, resume, "b"},
		{"unless the leader has no place for it", 3, []standing{voter("a", 1), leader("b")}, join, "b"},
		{"an empty disk joins", 3, []standing{empty("a"), leader("b")}, join, "b"},
		{"two good disks are a quorum", 3, []standing{voter("a", 1), voter("b", 1)}, resume, ""},
		{"one is not", 3, []standing{voter("a", 1)}, stayOut, ""},
		{"an empty disk does not make a quorum", 3, []standing{empty("a"), voter("b", 1)}, stayOut, ""},
		{"nor does another cluster's", 3, []standing{voter("a", 1), voter("b", 2)}, stayOut, ""},
		{"an empty disk lets the others elect", 3, []standing{empty("a"), voter("b", 1), voter("c", 1)}, stayOut, ""},
		{"one empty member cannot know that it is the first", 3, []standing{empty("a")}, stayOut, ""},
		{"two can", 3, []standing{empty("a"), empty("b")}, found, ""},
		{"only the lower name founds", 3, []standing{empty("b"), empty("a")}, stayOut, ""},
		{"a latecomer joins the founder", 3, []standing{empty("a"), founder("b"), empty("c")}, join, "b"},
		{"of two founders, the higher name yields", 3, []standing{founder("c"), founder("b")}, join, "b"},
		{"a founder yields to a working cluster", 3, []standing{founder("a"), leader("b")}, join, "b"},
		{"a founder does not draw away a quorum", 3, []standing{voter("b", 1), founder("a"), voter("c", 1)}, resume, ""},
		{"the last good disk waits for an order", 3, []standing{stands("a", "abc", "abc"), empty("b"), empty("c")}, stayOut, ""},
		{"and so do the lost ones beside it", 3, []standing{empty("a"), empty("b"), stands("c", "abc", "abc")}, stayOut, ""},
		{"a founding that was interrupted starts again", 3, []standing{voter("a", 1), empty("b"), empty("c")}, found, ""},
		{"a lone member founds", 1, []standing{empty("a")}, found, ""},
		{"a lone member resumes", 1, []standing{voter("a", 1)}, resume, ""},
		{"five survive two lost disks", 5, []standing{empty("a"), empty("b"), voter("c", 1)}, stayOut, ""},
	} {
		for i := range test.present {
			test.present[i].Peers = seatsOf("abcde"[:test.size])
			test.present[i].Listed = test.present[i].Peers.names()
		}
		if got := decide(test.present[0], test.present[1:]); got.course != test.want || got.leader.Name != test.leader {
			t.Errorf("%s: got course %d and leader %q", test.story, got.course, got.leader.Name)
		}
	}
}

func TestOnlyAWitnessOfTheSameClusterCounts(t *testing.T) {
	self := standing{Name: "a", Cluster: 1, Voter: true, Index: 10}
	saw := func(cluster, index uint64) []standing {
		return []standing{{Name: "b", Cluster: cluster, sightings: sightings{Witnessed: map[string]uint64{"a": index, "c": 99}}}}
	}
	if !forgot(self, saw(1, 11)) || forgot(self, saw(1, 10)) || forgot(self, saw(2, 11)) {
		t.Error("a disk is old exactly if a member of its own cluster saw it further on")
	}
}

func TestAWitnessOfALostHistoryDoesNotCount(t *testing.T) {
	self := standing{Name: "a", Cluster: 1, Voter: true, Revival: 2, Index: 10}
	for seen, want := range map[position]bool{{0, 99}: false, {1, 99}: false, {2, 10}: false, {2, 11}: true, {3, 5}: true} {
		witness := standing{Name: "b", Cluster: 1, sightings: sightings{}.addSightings(map[string]position{"a": seen})}
		if got := forgot(self, []standing{witness}); got != want {
			t.Errorf("seen at %v, got %v", seen, got)
		}
	}
}

// stands returns a member with a list of peers and the voters that it remembers, each a string of one-letter names.
// If it remembers any, it has their data.
func stands(name, listed, voters string) standing {
	s := standing{Name: strings.ToLower(name), address: name, Peers: seatsOf(listed), Voters: seatsOf(voters)}
	if s.Listed = s.Peers.names(); voters != "" {
		s.Voter, s.Cluster, s.Served = true, 1, true
	}
	return s
}

// seatsOf takes one letter for each member. A capital is that member at a second address.
func seatsOf(letters string) seats {
	group := seats{}
	for _, letter := range letters {
		group[strings.ToLower(string(letter))] = string(letter)
	}
	return group
}

func TestDecideWhileTheListsChange(t *testing.T) {
	joining := stands("a", "a", "abc")
	joining.Voter, joining.Cluster = false, 0
	for _, test := range []struct {
		story   string
		present []standing // the first decides
		want    course
	}{
		{"one member that grows to three keeps its data", []standing{stands("a", "abc", "a"), stands("b", "abc", ""), stands("c", "abc", "")}, resume},
		{"and the newcomers wait for it", []standing{stands("a", "abc", ""), stands("b", "abc", ""), stands("c", "abc", "c")}, stayOut},
		{"a short list founds nothing beside the voters", []standing{joining}, stayOut},
		{"nor do members that have left", []standing{stands("b", "abc", "abc"), stands("c", "abc", "ac")}, resume},
		{"nor two new names beside one old", []standing{stands("a", "ade", ""), stands("d", "ade", ""), stands("e", "ade", "bce")}, stayOut},
		{"empty members with different lists found nothing", []standing{stands("a", "abc", ""), stands("b", "abd", "")}, stayOut},
		{"nor do old machines beside one that saw them move", []standing{stands("a", "abc", ""), stands("b", "abc", ""), stands("c", "abc", "ABc")}, stayOut},
		{"or saw only one of them move", []standing{stands("a", "abc", ""), stands("b", "abc", ""), stands("c", "abc", "Abc")}, stayOut},
		{"nor new machines beside one that has not", []standing{stands("A", "ABc", ""), stands("B", "ABc", ""), stands("c", "ABc", "abc")}, stayOut},
		{"nor members that moved and then lost their disks", []standing{stands("A", "ABc", ""), stands("B", "ABc", ""), stands("c", "ABc", "ABc")}, stayOut},
		{"an empty namesake is no lost disk", []standing{stands("a", "abc", ""), stands("B", "aBc", ""), stands("c", "abc", "abc")}, stayOut},
		{"a removal that no record shows strands nobody", []standing{stands("a", "abcd", "abcd"), stands("b", "abc", "abcd")}, resume},
	} {
		if got := decide(test.present[0], test.present[1:]).course; got != test.want {
			t.Errorf("%s: got course %d", test.story, got)
		}
	}
}

func TestAVoterRetiresOnlyIfUnwantedAndNotNeeded(t *testing.T) {
	serving := func(name, listed string) standing {
		s := stands(name, listed, "abc")
		s.Serving = true
		return s
	}
	for _, test := range []struct {
		story   string
		present []standing
		want    bool
	}{
		{"one list leaves it out", []standing{serving("a", "abc"), serving("b", "ab")}, true},
		{"all lists have it", []standing{serving("a", "abc"), serving("b", "abc")}, false},
		{"the rest are no quorum", []standing{serving("a", "ab")}, false},
		{"one of the rest is restarting", []standing{serving("a", "ab"), stands("b", "ab", "abc")}, false},
		{"only a stranger leaves it out", []standing{serving("a", "abc"), serving("b", "abc"), serving("x", "ax")}, false},
	} {
		if got := mayRetire("c", test.present[0], test.present[1:]); got != test.want {
			t.Errorf("%s: got %v", test.story, got)
		}
	}
}

func TestDecideWithNoLeader(t *testing.T) {
	with := func(s standing, change func(*standing)) standing {
		change(&s)
		return s
	}
	besideC := func(s *standing) { s.beside = []string{"c"} }
	running := func(s *standing) { s.Running = true }
	joining := func(s *standing) { s.Voter, s.Cluster = false, 0 }
	leadsAnother := func(s *standing) { s.Cluster, s.Leading = 2, true }
	three := func(name string) standing { return stands(name, "abc", "abc") }
	five := func(name string) standing { return stands(name, "abcde", "abcde") }
	for _, test := range []struct {
		story   string
		present []standing    // the first decides
		after   time.Duration // which it resumes
	}{
		{"another remembers fewer voters", []standing{
			five("a"), stands("b", "abcde", "abc"), with(five("c"), joining), with(five("d"), joining), with(five("e"), joining),
		}, 0},
		{"its witness is there", []standing{with(three("a"), besideC), three("c")}, lateWitnessTime},
		{"its witness has the one bad disk", []standing{with(three("a"), besideC), three("b"), with(three("c"), joining)}, 0},
		{"its witness is missing", []standing{with(three("a"), besideC), three("b")}, lastWitnessTime},
		{"and the others can elect a leader to ask", []standing{
			with(five("a"), besideC), with(five("b"), running), with(five("d"), running), with(five("e"), running),
		}, lastWitnessTime},
		{"and a bare majority is left", []standing{with(five("a"), besideC), five("b"), five("d")}, lastWitnessTime},
		{"and the others may just have left", []standing{with(stands("a", "a", "abc"), besideC)}, lastWitnessTime},
		{"and the list has changed", []standing{with(stands("a", "abd", "abc"), besideC), stands("b", "abd", "abc"), stands("d", "abd", "")}, lastWitnessTime},
		{"the others are electing one", []standing{three("a"), with(three("b"), running), with(three("c"), running)}, electionTime},
		{"one alone cannot", []standing{three("a"), with(three("b"), running), three("c")}, 0},
		{"a quorum stays, beside a smaller directory", []standing{three("b"), three("c"), with(stands("a", "a", "a"), leadsAnother)}, 0},
	} {
		if got := decide(test.present[0], test.present[1:]); got.course != resume || got.after != test.after {
			t.Errorf("%s: got course %d after %v", test.story, got.course, got.after)
		}
	}
}

func TestACopyStaysOutUntilALeaderOrEveryMemberIsThere(t *testing.T) {
	self, b, c := stands("a", "abc", "abc"), stands("b", "abc", "abc"), stands("c", "abc", "abc")
	self.Copied, self.id = true, 7
	leader := b
	leader.Leading, leader.voterIDs = true, []uint64{7}
	if got := decide(self, []standing{b}).course; got != stayOut {
		t.Errorf("beside one member, got course %d", got)
	}
	if decide(self, []standing{b, c}).course != stayOut {
		t.Error("it could outvote a longer log, though the sound folders can elect a leader")
	}
	copied, empty := c, stands("c", "abc", "")
	copied.Copied = true
	for _, others := range [][]standing{{leader}, {b, copied}, {b, empty}} {
		if decide(self, others).course != resume {
			t.Errorf("it stays out beside %+v, though nobody can have seen it get further", others)
		}
	}
}

func TestAMemberLeavesItsDirectoryOnlyIfThatHasNoQuorumLeft(t *testing.T) {
	for voters, want := range map[string]course{"ab": join, "AB": stayOut} {
		leader := stands(voters[:1], voters+"c", voters)
		leader.Cluster, leader.Leading, leader.Serving = 2, true, true
		if got := decide(stands("c", "abc", "abc"), []standing{leader}).course; got != want {
			t.Errorf("beside a directory of %s, got course %d", voters, got)
		}
	}
}

func TestOnlyAMemberWithALeaderAndAQuickDiskBlamesItsData(t *testing.T) {
	self := standing{Name: "a", Cluster: 1}
	followers := []standing{{Name: "b", Cluster: 1, Serving: true}, {Name: "c", Cluster: 1, Serving: true}, {Name: "d", Cluster: 1, Serving: true}}
	all := append([]standing{{Name: "e", Cluster: 1, Serving: true, Leading: true}}, followers...)
	if !self.shouldHaveCaughtUp(all, slowFlush/2) {
		t.Error("it is excused for no reason")
	}
	if self.shouldHaveCaughtUp(followers, slowFlush/2) || self.shouldHaveCaughtUp(all, 2*slowFlush) {
		t.Error("a cut link or a slow disk is blamed on its data")
	}
}
