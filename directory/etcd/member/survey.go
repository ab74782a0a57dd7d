package member

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"fernhollow.example/baton/key"
)

// surveyTimeout is how long a member has to answer before it counts as absent.
const surveyTimeout = time.Second

// peer is a name and an address at which it may be found.
type peer struct{ name, address string }

// silence has the reason why each member that was asked did not answer.
type silence map[peer]error

func (s silence) String() string {
	var reasons []string
	for who, err := range s {
		reasons = append(reasons, fmt.Sprintf("%s: %s", who.name, key.Explain(err.Error())))
	}
	slices.Sort(reasons)
	return strings.Join(reasons, "; ")
}

// poll is one survey under way.
type poll struct {
	member *Member
	hello  greeting
	asking sync.WaitGroup

	mu      sync.Mutex
	asked   map[peer]bool
	answers []standing
	silent  silence
}

// survey returns the standings of the other members that answer, and why the rest did not.
// The leader may be missing from this member's list, so it also asks every voter and caller that it hears of.
func (m *Member) survey(ctx context.Context) (others []standing, silent silence) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	self := m.disk.standing()
	p := &poll{member: m, hello: greeting{self.Name, self.Peers, self.Voters}, asked: map[peer]bool{}, silent: silence{}}
	p.asked[peer{self.Name, self.Peers[self.Name]}] = true
	p.ask(ctx, m.cfg.Peers)
	p.ask(ctx, self.Voters)
	p.ask(ctx, m.callers.recent())
	p.asking.Wait()

	delays := map[string]time.Duration{}
	for _, other := range p.answers {
		delays[other.Name] = other.delay
	}
	m.delays.Store(&delays)
	m.heard.note(p.answers)
	return p.answers, p.silent
}

// ask starts to ask those of some members that have not been asked yet.
func (p *poll) ask(ctx context.Context, addresses map[string]string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for name, address := range addresses {
		if who := (peer{name, address}); !p.asked[who] {
			p.asked[who] = true
			p.asking.Go(func() { p.askOne(ctx, who) })
		}
	}
}

func (p *poll) askOne(ctx context.Context, who peer) {
	other, err := p.member.ask(ctx, who, p.hello)
	if _, listed := p.member.cfg.Peers[who.name]; err == nil && (listed || other.Peers[p.hello.Name] != "") {
		p.ask(ctx, other.Voters)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil {
		p.silent[who] = err
	} else if !p.hello.isFrom(other) { // a member may reach itself under another name for its address
		p.answers = append(p.answers, other)
	}
}

// ask returns how one member stands.
func (m *Member) ask(ctx context.Context, who peer, hello greeting) (standing, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	other, began := standing{address: who.address}, time.Now()
	err := m.call(ctx, who.address, standingPath, hello, &other)
	other.delay = time.Since(began)
	if err == nil && other.Name != who.name {
		err = fmt.Errorf("the member at its address is %q", other.Name)
	}
	return other, err
}

// confirmLeaders asks those that say they lead to show a quorum, and takes back the word of any that
// cannot. A leader whose disk hangs never learns that it has been deposed.
func (m *Member) confirmLeaders(ctx context.Context, others []standing) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for i := range others {
		if other := &others[i]; other.Leading {
			asking.Go(func() {
				var members []membership.Member
				other.Leading = m.call(ctx, other.address, quorumPath, struct{}{}, &struct{}{}) == nil &&
					m.exchange(ctx, http.MethodGet, other.address, membersPath, nil, &members) == nil
				other.members = seats{}
				for _, member := range members {
					other.members[member.Name] = addressOf(member.PeerURLs[0])
					if !member.IsLearner {
						other.voterIDs = append(other.voterIDs, uint64(member.ID))
					}
				}
			})
		}
	}
	asking.Wait()
}

// greeting is what a member says of itself when it asks another how it stands.
type greeting struct {
	Name   string            `json:"name"`
	Peers  map[string]string `json:"peers"`
	Voters map[string]string `json:"voters"`
}

func (g greeting) isFrom(one standing) bool {
	return g.Name == one.Name && g.Peers[g.Name] == one.Peers[g.Name]
}

// greet answers a survey. A member whose list is out of date learns of the others only from their calls.
func (m *Member) greet(_ context.Context, hello greeting) (standing, error) {
	if name, own := m.cfg.Name, m.cfg.Peers[m.cfg.Name]; hello.Peers[name] == own || hello.Voters[name] == own {
		m.callers.note(peer{hello.Name, hello.Peers[hello.Name]})
	}
	return m.standing(), nil
}

// callers are the members that have lately asked for this one by its name and address, at most maxMembers.
type callers struct {
	mu   sync.Mutex
	last map[peer]time.Time
}

func (c *callers) note(who peer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last == nil {
		c.last = map[peer]time.Time{}
	}
	if _, known := c.last[who]; known || len(c.last) < maxMembers {
		c.last[who] = time.Now()
	}
}

// recent returns their addresses, by name.
func (c *callers) recent() map[string]string {
	c.mu.Lock()
	defer c.mu.Unlock()
	addresses := map[string]string{}
	for who, at := range c.last {
		if time.Since(at) > 2*listeningTime {
			delete(c.last, who)
		} else {
			addresses[who.name] = who.address
		}
	}
	return addresses
}
