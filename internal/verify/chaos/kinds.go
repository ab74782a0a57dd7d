package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/verify/load"
)

const (
	// holdTime is how long a freeze or a cut lasts: past the lease, so that a zombie comes back.
	holdTime = 3 * time.Second
	// downTime is how long a killed process stays away, so that its return is no help to the repair.
	downTime = 1500 * time.Millisecond
	// repairTime bounds the pause before a second kill, which should land in the first one's repair.
	repairTime = 50 * time.Millisecond
)

// leave is the kind that every second join is reported as.
const leave = "leave"

// A kind is one sort of fault. It never takes the last healthy process of a job, so every promise applies.
type kind struct {
	name string
	// needs is the smallest cluster that the fault leaves working.
	needs shape
	pick  func(cluster status.Report, r *rand.Rand) []status.Process
	// hit carries the fault out and then undoes it.
	hit func(s *strike, ctx context.Context) error
}

type shape struct{ replicas, stages, gateways, directories int }

var (
	aPeer        = shape{replicas: 2}
	aGateway     = shape{gateways: 2}
	aQuorum      = shape{directories: 3}
	aPeerAndLink = shape{replicas: 2, stages: 2}
)

var kinds = []kind{
	{"kill", aPeer, busiestStages(1), (*strike).kill},
	{"freeze", aPeer, busiestStages(1), (*strike).freeze},
	{"drain", aPeer, busiestStages(1), (*strike).drain},
	{"move", shape{}, busiestStages(1), (*strike).move},
	{"join", shape{}, nobody, (*strike).joinOrLeave},
	{"neighbours", aPeerAndLink, neighbours, (*strike).kill},
	{"heir", shape{replicas: 3}, busiestStages(2), (*strike).killInTurn},
	{"replica", aPeer, wholeReplica, (*strike).kill},
	{"gateway-kill", aGateway, anyGateway, (*strike).kill},
	{"gateway-freeze", aGateway, anyGateway, (*strike).freeze},
	{"directory-kill", aQuorum, directoryMember, (*strike).kill},
	{"directory-freeze", aQuorum, directoryMember, (*strike).freeze},
	{"cut", aPeer, busiestStages(1), (*strike).cut},
	{"cut-one-way", aPeer, busiestStages(1), (*strike).cutOneWay},
	{"cut-peers", aPeerAndLink, busiestStages(1), (*strike).cutFromPeers},
}

// Kinds returns the name of each kind of fault.
func Kinds() []string {
	names := make([]string, len(kinds))
	for i, k := range kinds {
		names[i] = k.name
	}
	return names
}

// lack names what a cluster is short of, or is empty.
func (have shape) lack(needs shape) string {
	switch {
	case have.replicas < needs.replicas:
		return fmt.Sprintf("%d replicas", needs.replicas)
	case have.stages < needs.stages:
		return fmt.Sprintf("%d stages", needs.stages)
	case have.gateways < needs.gateways:
		return fmt.Sprintf("%d gateways", needs.gateways)
	case have.directories < needs.directories:
		return fmt.Sprintf("%d directory members", needs.directories)
	}
	return ""
}

// newDeck returns the named kinds. With no names it has all that the cluster can survive, and
// kills and freezes twice, since they are the usual faults.
func newDeck(names []string, have shape) ([]kind, error) {
	chosen := len(names) > 0
	if !chosen {
		names = append(Kinds(), "kill", "freeze")
	}
	var deck []kind
	for _, name := range names {
		i := slices.Index(Kinds(), name)
		if i < 0 {
			return nil, fmt.Errorf("unknown fault %q; the kinds are %s", name, strings.Join(Kinds(), ", "))
		}
		if lack := have.lack(kinds[i].needs); lack == "" {
			deck = append(deck, kinds[i])
		} else if chosen {
			return nil, fmt.Errorf("the fault %q needs at least %s", name, lack)
		}
	}
	return deck, nil
}

func (s *strike) kill(ctx context.Context) error {
	for _, victim := range s.victims {
		if err := s.signal(victim, syscall.SIGKILL); err != nil {
			return err
		}
	}
	return s.restart(ctx)
}

func (s *strike) killInTurn(ctx context.Context) error {
	for _, victim := range s.victims {
		if err := s.signal(victim, syscall.SIGKILL); err != nil {
			return err
		}
		load.Sleep(ctx, time.Duration(s.random.Int64N(int64(repairTime))))
	}
	return s.restart(ctx)
}

func (s *strike) freeze(ctx context.Context) error {
	victim := s.victims[0]
	if err := s.signal(victim, syscall.SIGSTOP); err != nil {
		return err
	}
	load.Sleep(ctx, holdTime)
	defer s.undone()
	_, err := s.cluster.Signal(victim.Name, syscall.SIGCONT)
	return err
}

func (s *strike) drain(ctx context.Context) error {
	if err := s.cluster.Drain(ctx, s.victims[0].Name); err != nil {
		return err
	}
	return s.restart(ctx)
}

func (s *strike) move(ctx context.Context) error { return s.cluster.Move(ctx, s.victims[0].Name) }

// joinOrLeave adds a replica, or takes away the one that it added last time.
func (s *strike) joinOrLeave(ctx context.Context) error {
	if s.joined = !s.joined; s.joined {
		return s.cluster.Scale(ctx, s.replicas+1)
	}
	s.fault.Kind = leave
	return s.cluster.Scale(ctx, s.replicas)
}
