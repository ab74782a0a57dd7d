package scenes

// The scenes in which the directory, or every holder of a stage, is lost.

import (
	"fmt"
	"os"
	"referee/testbed"
	"slices"
	"strings"
	"time"
)

// outages takes away the quorum or a whole stage, for less and for more than streams can wait.
func outages(s *scene) {
	const short, fatal = 8 * time.Second, 33 * time.Second
	const refuseAfter = lease + time.Second
	s.open(2)
	majority := func() []*node {
		i := s.random.IntN(3)
		return slices.Delete(s.role(testbed.Directory), i, i+1)
	}
	noQuorum := func(lose func(members ...*node) *Fault) func() {
		return func() {
			members, before := majority(), s.failovers()
			s.keepsEpochs("quorum", "a lost quorum", func() {
				s.together(func() { lose(members...) }, func() {
					time.Sleep(lease)
					_, err := s.status()
					s.expect("quorum", err != nil && strings.Contains(err.Error(), "quorum"), "status did not fail for lack of a quorum (%v)", err)
				})
			})
			s.rest()
			s.read("quorum", s.failovers()-before, 0, "failovers through a lost quorum")
		}
	}
	stage := func() []*node { return s.holders(s.random.IntN(stages)) }
	s.shuffled(
		noQuorum(func(members ...*node) *Fault { return s.kill(memberLost, short, members...) }),
		noQuorum(func(members ...*node) *Fault { return s.freeze(memberLost, fatal, members...) }),
		func() { s.freeze(outage, short, stage()...).RefuseAfter = refuseAfter },
		func() { s.kill(outage, fatal, stage()...).RefuseAfter = time.Second })
	s.finish()
}

// disks brings members back with less than they had.
func disks(s *scene) {
	s.open(2)
	members := s.role(testbed.Directory)
	backup := func(n *node) string { return n.Disk() + "-backup" }
	for _, n := range members {
		f := s.crash(memberLost, n)
		s.must(os.CopyFS(backup(n), os.DirFS(n.Disk())))
		s.start(n)
		s.undone(f)
		s.settle()
	}
	// Another member dies as soon as this one says that it serves, so that the quorum rests on it.
	returns := func(what string, spoil func(*node)) func() {
		return func() {
			s.keepsEpochs("disks", fmt.Sprintf("a member's return with %s disk", what), func() {
				n := s.member()
				f := s.crash(memberLost, n)
				spoil(n)
				s.start(n)
				s.undone(f)
				s.settle()
				s.kill(memberLost, pastLease, pick(s, s.where(func(m *node) bool { return m.Role == testbed.Directory && m != n })))
			})
		}
	}
	empty := func(n *node) { s.must(os.RemoveAll(n.Disk())) }
	s.shuffled(
		returns("an empty", empty),
		returns("an old", func(n *node) {
			empty(n)
			s.must(os.CopyFS(n.Disk(), os.DirFS(backup(n))))
		}),
		func() {
			s.keepsEpochs("disks", "a restart of all members", func() { s.kill(memberLost, briefly, members...) })
		})

	all, most := members, members[1:]
	s.shuffled(
		func() { s.wipeUnnoticed(all) }, func() { s.wipeUnnoticed(most) },
		func() { s.wipeWithNewcomer(all) }, func() { s.wipeWithNewcomer(most) })
	s.kill(covered, briefly, s.victim())
	s.settle()
	s.finish()
}

// wipe kills all members, and starts them again with some disks emptied and the others reset.
func (s *scene) wipe(emptied []*node, meanwhile func()) {
	members := s.role(testbed.Directory)
	f := s.crash(wiped, members...)
	for _, n := range members {
		if slices.Contains(emptied, n) {
			s.must(os.RemoveAll(n.Disk()))
		} else {
			s.operate("member", "reset", "--data-dir", n.Disk())
		}
	}
	meanwhile()
	s.start(members...)
	s.undone(f)
}

// wipeUnnoticed checks guides/repair-directory.md: "Running processes claim their names again, and keep their work."
func (s *scene) wipeUnnoticed(emptied []*node) {
	before, failovers := s.settle(), s.failovers()
	s.wipe(emptied, func() {})
	after := s.settle()
	s.rest()
	s.expect("wipe", !hasNewcomer(before, after), "a name went to another process in a wipe: %v, and then %v", before, after)
	s.read("wipe", s.failovers()-failovers, 0, "failovers through a wipe")
}

// wipeWithNewcomer has a new process ask for a name that the directory has forgotten. For all that the
// directory knows, the old holder's lease still runs.
func (s *scene) wipeWithNewcomer(emptied []*node) {
	before, n := s.settle(), s.victim()
	s.wipe(emptied, func() { s.kill(covered, 0, n) })
	granted := poll(stallLimit, func() bool {
		serving, _ := s.status() // it fails until there is a quorum
		return hasNewcomer(before, serving)
	})
	s.read("wipe", lease.Seconds()-granted, 0, "seconds by which the first grant to a new process came early")
}

// hasNewcomer reports whether a process holds a name that it did not hold before.
func hasNewcomer(before, after map[string]testbed.Row) bool {
	for name, row := range after {
		if row.Epoch > 0 && row.PID != before[name].PID {
			return true
		}
	}
	return false
}
