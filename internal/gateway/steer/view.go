package steer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// view is the part of the directory that the gateway uses. See scope.go.
type view struct {
	byName     map[string]*listing // a holder has two names while it takes one over
	byInstance map[uint64]*listing
	listed     []*listing
	gateways   []string // sorted
	// strangers are not listed, since they may have other weights than a stage that is.
	strangers []stranger
	cordoned  Places // may be nil
	// vacated has the last holder that has left each name.
	vacated map[string]link.Peer

	// These are as of the last settleView: the gateway's name, and the listed holders' machines and names.
	settledAs          string
	hosts, publicNames map[string]bool
}

// listing is one stage process: the owner's promises to it, and the policy's opinion of it.
type listing struct {
	health.Holder
	peer         owner.Peer
	names        []naming // in the order of their listing
	info         roster.Info
	process      *cells.Process
	unusedSince  clock.Time // see foreignTime
	usedUntil    clock.Time // when it became foreign, or 0 if it always was
	conduct      conduct
	allowance    int // see placement.Fleet.Allowance
	exemption    placement.Exemption
	advisedAt    clock.Time
	revoked      bool // on health's advice
	listedAt     clock.Time
	heldSince    clock.Time // see drainWait
	relievedAt   clock.Time // see stalledWait
	standing     standing   // when its work was last reconciled, at reconciledAt
	reconciledAt clock.Time
	longCall     time.Duration // see noteCall
	longCallAt   clock.Time
	// It has been sent its stage's questions up to asked, and has answered up to answered. A verdict stands for
	// its answers up to excused, until it is heard again. Or else each new resume would keep the earlier ones waiting.
	asked, answered, excused uint64
	briefing                 briefing
	jurors                   []link.Peer // see introduceJurors
}

// naming is one of a holder's names.
type naming struct {
	key     string // in view.byName
	peer    link.Peer
	replica int
}

// chooseName has a holder go by the shortest of its names, which is the public one, and by the later of two.
// If all have gone at once, as in a wipe, it keeps that one.
func (l *listing) chooseName() {
	for i, n := range l.names {
		if i == 0 || len(n.peer.Name) <= len(l.Name) {
			l.peer.Address, l.Name, l.Replica = n.peer, n.peer.Name, n.replica
		}
	}
}

func listingOf(p *owner.Peer) *listing {
	l, _ := p.User.(*listing)
	return l
}

func holderOf(p *owner.Peer) *health.Holder { return &listingOf(p).Holder }

func peerOf(h *health.Holder) *owner.Peer {
	p, _ := h.Link.(*owner.Peer)
	return p
}

// Apply takes changes from the directory. Most are of other cells, and cost only their entry in the layout.
func (s *Gateway) Apply(changes []directory.Change, now clock.Time) {
	v := &s.view
	s.effort.Changes += len(changes)
	// The gateway's share depends on its name, and hearsay lasts until the watch has caught up.
	concerned := v.settledAs != s.Name() || len(s.introductions.hearsay) > 0
	for _, change := range changes {
		s.introductions.noteViewed(change)
		concerned = concerned || s.concerns(change.Name)
		s.unlist(change.Name)
		s.note(change, now)
		concerned = concerned || s.concerns(change.Name)
	}
	rearranged := s.updateCells(now)
	for _, change := range changes {
		p := s.scope.Find(change.Name)
		if p == nil || p.Info.Role != roster.Stage || v.knows(change.Name) {
			continue
		}
		if s.scope.wants(p) || v.byInstance[p.Record.Instance] != nil {
			s.listIfAlike(p.Record, p.Info, now)
			concerned = true
		}
	}
	if rearranged {
		s.listWanted(now)
	}
	if concerned || rearranged {
		s.settleView(now)
	}
}

// concerns reports whether settleView makes use of a name's present record. It counts all stages of a listed holder's machine.
func (s *Gateway) concerns(name string) bool {
	v, p := &s.view, s.scope.Find(name)
	switch {
	case v.byName[name] != nil || v.publicNames[roster.PublicName(name)]:
		return true
	case p == nil:
		return false
	case p.Info.Role == roster.Gateway:
		return p.Record.Instance == s.links.Instance() // updateCells tells of the others
	}
	return v.hosts[p.Info.Host]
}

func (v *view) knows(name string) bool {
	return v.byName[name] != nil || slices.ContainsFunc(v.strangers, func(s stranger) bool { return s.record.Name == name })
}

func (s *Gateway) unlist(name string) {
	v := &s.view
	if old := v.byName[name]; old != nil {
		old.names = slices.DeleteFunc(old.names, func(n naming) bool { return n.key == name })
		delete(v.byName, name)
	}
	v.strangers = slices.DeleteFunc(v.strangers, func(s stranger) bool { return s.record.Name == name })
	if at, found := slices.BinarySearch(v.gateways, name); found {
		v.gateways = slices.Delete(v.gateways, at, at+1)
		s.health.RemoveGateway(name)
	}
}

// note tells the layout of a change, and keeps track of the gateways.
func (s *Gateway) note(change directory.Change, now clock.Time) {
	info, ok := roster.Decode(change.Record)
	switch {
	case change.Gone || !ok || info.Stage < 0:
	case info.Model != s.fingerprint || info.Protocol != wire.Protocol:
		s.config.Logger.Warn("not using a node with other model settings or another protocol version",
			"name", change.Name, "model", info.Model, "want_model", s.fingerprint, "protocol", info.Protocol, "want_protocol", wire.Protocol)
	case info.Stage < s.config.Spec.Stages:
		s.scope.Put(change.Record, info, now)
		if info.Role == roster.Gateway {
			s.noteGateway(s.scope.Find(change.Name))
		}
		return
	}
	s.scope.Remove(change.Name, now)
}

func (s *Gateway) noteGateway(p *cells.Process) {
	at, _ := slices.BinarySearch(s.view.gateways, p.Record.Name)
	s.view.gateways = slices.Insert(s.view.gateways, at, p.Record.Name)
	if p.Record.Instance == s.links.Instance() {
		s.health.Host, s.health.Zone, s.scope.self = p.Info.Host, p.Info.Zone, p
	} else {
		s.health.AddGateway(link.PeerOf(p.Record), p.Info.Host, p.Info.Zone)
	}
}

// hasLeft reports whether a holder has no name in the view. One that has work stays while it proves a lease, since the view
// may only lack its new name, or the directory may have been wiped. Another holder of its name comes first, and so do other weights.
func (s *Gateway) hasLeft(l *listing, now clock.Time) bool {
	if len(l.names) > 0 {
		return false
	}
	session := l.peer.Session()
	works := l.peer.Bound() && session != nil && !session.Ended() && session.Unproven(now) < 0
	return !works || s.scope.Find(l.Name) != nil || !s.view.alike(l.info)
}

// settleView drops the holders that have left, and hands the rest to health and placement.
func (s *Gateway) settleView(now clock.Time) {
	v := &s.view
	s.listStrangers(now)
	s.effort.Settled += len(v.listed)
	holders := make([]*health.Holder, 0, len(v.listed))
	v.settledAs, v.hosts, v.publicNames = s.Name(), map[string]bool{}, make(map[string]bool, len(v.listed))
	v.listed = slices.DeleteFunc(v.listed, func(l *listing) bool {
		l.chooseName()
		l.Delisted = s.hasLeft(l, now)
		if l.Delisted {
			s.checks.noteLost(l)
			s.noteUnanswered(l)
			l.Verdict = health.Gone
			delete(v.byInstance, l.Instance)
			v.noteVacancy(l)
			s.Forget(&l.peer, "its lease ended")
			for _, b := range l.peer.Bindings() {
				s.noteChange(b.Generation())
			}
			return true
		}
		holders, v.hosts[l.Host], v.publicNames[roster.PublicName(l.Name)] = append(holders, &l.Holder), true, true
		return false
	})
	s.markForeign(now)
	s.health.Set(holders)
	rank, gateways := s.colleagues()
	s.fleet.Divided = s.scope.Count() > 1
	s.fleet.Set(holders, s.health.Machines(), rank, gateways)
	s.viewChanged(now)
	s.tickBy(now, now)
}

func (s *Gateway) list(record directory.Record, info roster.Info, now clock.Time) {
	s.listAs(record.Name, s.scope.Find(record.Name), record, info, now)
}

func (s *Gateway) listAs(name string, process *cells.Process, record directory.Record, info roster.Info, now clock.Time) {
	v := &s.view
	l := v.byInstance[record.Instance]
	if l == nil {
		l = &listing{allowance: math.MaxInt32, listedAt: now, info: info}
		l.peer = owner.Peer{User: l, Stage: info.Stage, Build: info.Build()}
		l.Holder = health.Holder{
			Link: &l.peer, Instance: record.Instance, Replica: info.Replica, Stage: info.Stage, Host: info.Host, Zone: info.Zone,
			Verdict: health.Unreachable,
		}
		l.awaitStanding(info)
		v.byInstance[l.Instance], v.listed = l, append(v.listed, l)
	}
	l.names = append(l.names, naming{name, link.PeerOf(record), info.Replica})
	l.chooseName()
	l.process = process
	l.NoteDrain(info.Draining)
	v.cordon(l)
	v.byName[name] = l
}

// Peers returns the owner's end of every listed holder.
func (s *Gateway) Peers() (peers []*owner.Peer) {
	for _, l := range s.view.listed {
		peers = append(peers, &l.peer)
	}
	return peers
}

// HolderView is the gateway's opinion of one stage process.
type HolderView struct {
	Name           string
	Epoch          uint64
	Replica, Stage int
	Host           string
	// State is serving, slow, draining, suspect, unreachable, broken or gone, and Reason says why.
	State, Reason string
	// Miscomputes means that it is broken because it disagrees with the book of answers. See standings.go.
	Miscomputes bool
	// Foreign means that it is of another cell, and gets no new work from this gateway.
	Foreign bool
	// Live counts the generations of all gateways, and Bound this one's.
	Live, Bound int
	// Permit is the present length of the holder's permits, or 0 if there is no link.
	Permit time.Duration
}

// FirstAnswerTime is how long a new holder may take to answer before it is shown as unreachable.
const FirstAnswerTime = time.Second

// Expects reports whether some holder was listed within FirstAnswerTime, and has yet to answer.
func (s *Gateway) Expects(now clock.Time) bool {
	return slices.ContainsFunc(s.view.listed, func(l *listing) bool { return l.expected(now) })
}

func (l *listing) expected(now clock.Time) bool {
	return l.HeardAt == 0 && l.Verdict != health.Gone && now-l.listedAt < FirstAnswerTime
}

// Holders returns a view of each holder, by replica and stage.
func (s *Gateway) Holders() []HolderView {
	if s.links != nil && s.links.Retired() { // its own goodbyes look like their exits
		return nil
	}
	views := make([]HolderView, 0, len(s.view.listed))
	for _, l := range s.view.listed {
		view := HolderView{
			Name: l.Name, Epoch: l.peer.Address.Epoch.Number, Replica: l.Replica, Stage: l.Stage, Host: l.Host, Foreign: l.Foreign,
			State: l.Verdict.String(), Reason: l.Reason, Live: placement.Live(&l.Holder), Bound: l.peer.Running(),
			Miscomputes: l.conduct.miscomputes(),
		}
		if l.Verdict == health.Unreachable && s.config.WhyUnreachable != nil {
			view.Reason = cmp.Or(s.config.WhyUnreachable(l.peer.Address.Address), view.Reason)
		}
		if l.Verdict == health.Unreachable && l.HeardAt == 0 && s.tickedAt-l.listedAt < FirstAnswerTime {
			view.State, view.Reason = health.Suspect.String(), "it has not answered yet"
		}
		if l.Verdict == health.Barred && !view.Miscomputes { // nothing is held against it yet
			view.State = health.Suspect.String()
		}
		if l.peer.Session() != nil {
			view.Permit = s.health.Permit(&l.Holder)
		}
		views = append(views, view)
	}
	slices.SortFunc(views, func(a, b HolderView) int {
		return cmp.Or(a.Replica-b.Replica, a.Stage-b.Stage, cmp.Compare(a.Name, b.Name))
	})
	return views
}

// StepTime is how long a holder says that a step has lately taken, with its wait for the model. It is 0 if unknown.
// One long call counts if it was heard of since some time.
func (s *Gateway) StepTime(name string, since clock.Time) time.Duration {
	l := cmp.Or(s.view.byName[name], s.view.byName[roster.PublicName(name)])
	if l == nil {
		return 0
	}
	step := max(l.Report.Running, l.Report.RecentTime, l.Report.Lag)
	if l.longCallAt >= since {
		return max(step, l.longCall)
	}
	return step
}

// noteCall keeps a call for as long again as it ran, since the report after it may come before its token.
func (l *listing) noteCall(running time.Duration, now clock.Time) {
	if running >= l.longCall || now-l.longCallAt > l.longCall {
		l.longCall, l.longCallAt = running, now
	}
}

// Stats are a gateway's gauges and counters.
type Stats struct {
	// Live counts the generations that have a client. Exposed ones should have a standby for some stage and lack it.
	Live, Exposed                          int
	Accepted, Completed, Cancelled, Failed uint64
	RefusedNoStage, RefusedOverloaded      uint64
	Tokens                                 uint64
	// Fenced to Evictions are as in owner.Counts.
	Fenced                          uint64
	Failovers, Handovers, Evictions uint64
	Suspicions, Complaints          uint64
	// Relayed counts this gateway's clients whose generations are in other cells. The totals are as in relay.Counts.
	Relayed                       int
	RelayedToState, RelayedToRoom uint64
	Cell, Cells                   int
	// ReplicasNeeded is this gateway's part of the replicas that the demand needs, refused demand included.
	ReplicasNeeded float64
}

// Stats returns the present figures.
func (s *Gateway) Stats() Stats {
	c, a, relayed := s.Counts(), &s.admission, s.Relay.Counts()
	overflowed := min(relayed.Overflowed, a.refusedOverloaded)
	return Stats{
		Relayed: s.Relay.Live(), RelayedToState: relayed.ToState, RelayedToRoom: relayed.ToRoom, Cell: s.Cell(), Cells: s.scope.Count(),
		Live: s.Serving(), Exposed: min(s.exposed, s.Serving()), Accepted: a.accepted, Completed: c.Completed, Cancelled: c.Cancelled, Failed: c.Failed,
		RefusedNoStage: a.refusedNoStage, RefusedOverloaded: a.refusedOverloaded - overflowed, Tokens: c.Tokens, Fenced: c.Fenced,
		Failovers: c.Failovers, Handovers: c.Handovers, Evictions: c.Evictions,
		Suspicions: s.health.Suspicions, Complaints: s.health.DeadLinks, ReplicasNeeded: s.replicasNeeded(),
	}
}
