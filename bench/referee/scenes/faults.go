package scenes

import (
	"fmt"
	"referee/testbed"
	"strings"
	"syscall"
	"time"
)

// never is the Until or Settled of a fault that has not got that far.
const never = time.Duration(1<<63 - 1)

func (f *Fault) String() string {
	return fmt.Sprintf("%s %s at %.2f s", f.What, strings.Join(f.Names, ","), f.At.Seconds())
}

// begin records a fault that is about to strike.
func (s *scene) begin(what string, e effect, victims ...*node) *Fault {
	f := &Fault{What: what, Effect: e, Names: names(victims), At: s.now(), Until: never, Settled: never}
	for _, n := range victims {
		f.PIDs = append(f.PIDs, n.process.PID)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rec.Faults = append(s.rec.Faults, f)
	return f
}

func (s *scene) undone(f *Fault) { f.Until = s.now() }

// closeFaults ends the excuses of the faults that have been undone, or of all.
func (s *scene) closeFaults(all bool) {
	for _, f := range s.rec.Faults {
		if f.Settled == never && (all || f.Until != never) {
			f.Settled = s.now()
			f.Until = min(f.Until, f.Settled)
		}
	}
}

// kill sends SIGKILL, and starts the nodes again after a while.
func (s *scene) kill(e effect, down time.Duration, victims ...*node) *Fault {
	f := s.crash(e, victims...)
	time.Sleep(down)
	s.start(victims...)
	s.undone(f)
	return f
}

func (s *scene) crash(e effect, victims ...*node) *Fault {
	f := s.begin("kill", e, victims...)
	for _, n := range victims {
		n.process.signal(syscall.SIGKILL)
	}
	for _, n := range victims {
		<-n.process.Exited
	}
	return f
}

func (s *scene) freeze(e effect, length time.Duration, victims ...*node) *Fault {
	f := s.begin("freeze", e, victims...)
	for _, n := range victims {
		n.process.signal(syscall.SIGSTOP)
		defer n.process.signal(syscall.SIGCONT)
	}
	time.Sleep(length)
	s.undone(f)
	return f
}

// cut drops packets between victims and others for a while.
func (s *scene) cut(e effect, length time.Duration, d testbed.Direction, victims, others []*node) *Fault {
	way := map[testbed.Direction]string{testbed.BothWays: "both ways", testbed.Outward: "outward", testbed.Inward: "inward"}[d]
	f := s.begin(fmt.Sprintf("cut (%s, from %d nodes such as %s)", way, len(others), others[0].name), e, victims...)
	f.Cut = true
	heal, err := s.network.Drop(testbed.Cut(machinesOf(victims), testbed.Addresses(machinesOf(others)), d))
	s.must(err)
	time.Sleep(length)
	s.must(heal())
	s.undone(f)
	return f
}

// A stage hands over at once, or "up to 7 s and one lease longer" after a gateway's fault.
// A gateway must also finish its streams.
const stageDrainLimit, gatewayDrainLimit = 10 * time.Second, 45 * time.Second

// restart drains a node with SIGTERM and starts it again, as systemctl does.
func (s *scene) restart(n *node, limit time.Duration) {
	f := s.drain(n, limit)
	s.start(n)
	s.undone(f)
}

func (s *scene) drain(n *node, limit time.Duration) *Fault {
	f := s.begin("drain", map[testbed.Role]effect{testbed.Directory: memberLost, testbed.Gateway: gatewayDraining, testbed.Stage: planned}[n.Role], n)
	n.process.signal(syscall.SIGTERM)
	s.awaitExit(n.process, limit, "SIGTERM")
	return f
}

// retire drains stages from another machine, and leaves them away.
func (s *scene) retire(nodes ...*node) {
	f := s.begin("drain", planned, nodes...)
	var drains []func()
	for _, n := range nodes {
		n.retired = true
		n.process.expected.Store(true)
		drains = append(drains, func() { s.operate("drain", n.name) }, func() { s.awaitExit(n.process, stageDrainLimit, "baton drain") })
	}
	s.together(drains...)
	s.undone(f)
}

func (s *scene) move(n *node, limit time.Duration) {
	f := s.begin("move", planned, n)
	old := n.process
	old.expected.Store(true)
	s.startAs(n, "--replace")
	s.awaitExit(old, limit, "a move")
	s.undone(f)
}

// moveFrozen replaces a holder that cannot hand over. It must exit when it wakes.
func (s *scene) moveFrozen(n *node) {
	f := s.begin("freeze", covered, n)
	old := n.process
	old.expected.Store(true)
	old.signal(syscall.SIGSTOP)
	s.startAs(n, "--replace")
	time.Sleep(2 * lease)
	old.signal(syscall.SIGCONT)
	s.undone(f)
	s.awaitExit(old, stageDrainLimit, "waking with its name taken")
}
