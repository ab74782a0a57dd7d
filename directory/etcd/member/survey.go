package member

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"fernhollow.example/baton/key"
)

// surveyTimeout is how long a member has to answer before it counts as absent.
const surveyTimeout = time.Second

// peer is a name and an address at which it may be found.
type peer struct{ name, address string }

// silence has the reason why each member that was asked did not answer, by name.
type silence map[string]error

func (s silence) String() string {
	var reasons []string
	for name, err := range s {
		reasons = append(reasons, fmt.Sprintf("%s: %s", name, key.Explain(err.Error())))
	}
	slices.Sort(reasons)
	return strings.Join(reasons, "; ")
}

// poll is one survey under way.
type poll struct {
	member *Member
	asking sync.WaitGroup

	mu      sync.Mutex
	asked   map[peer]bool
	answers map[string]standing
	silent  silence
}

// survey returns the standings of the other members that answer, and why the rest did not.
// The leader may be missing from this member's list, so it also asks every voter that it hears of.
func (m *Member) survey(ctx context.Context) (others []standing, silent silence) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	p := &poll{member: m, asked: map[peer]bool{}, answers: map[string]standing{}, silent: silence{}}
	p.ask(ctx, m.cfg.Peers)
	p.ask(ctx, m.disk.standing().Voters)
	p.asking.Wait()

	for name, other := range p.answers {
		others = append(others, other)
		delete(p.silent, name) // it was only silent at another address
	}
	return others, p.silent
}

// ask starts to ask those of some members that have not been asked yet.
func (p *poll) ask(ctx context.Context, addresses map[string]string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for name, address := range addresses {
		if who := (peer{name, address}); name != p.member.cfg.Name && !p.asked[who] {
			p.asked[who] = true
			p.asking.Go(func() { p.askOne(ctx, who) })
		}
	}
}

func (p *poll) askOne(ctx context.Context, who peer) {
	other := standing{address: who.address}
	err := p.member.call(ctx, who.address, standingPath, struct{}{}, &other)
	if err == nil && other.Name != who.name {
		err = fmt.Errorf("the member at its address is %q", other.Name)
	}
	if _, listed := p.member.cfg.Peers[who.name]; err == nil && listed {
		p.ask(ctx, other.Voters)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil {
		p.silent[who.name] = err
	} else {
		p.answers[who.name] = other
	}
}
