package cells

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
)

// Memory is how long a name that has left still counts. So a loss or a restart moves nobody.
const Memory = 5 * time.Minute

// member is a public name that is in the directory, or was lately.
type member struct {
	name string
	position
	cell    int
	seated  bool       // by the deal
	movedAt clock.Time // by a new deal, or 0
	listed  []*Process
	// processes counts those that have the name, or are remembered to have had it.
	processes int
}

// Process is the directory's entry of a stage or a gateway.
type Process struct {
	Record directory.Record
	Info   roster.Info

	member *member
	leftAt clock.Time
}

// Cell is the one that the process belongs to.
func (p *Process) Cell() int { return p.member.cell }

// mark is what a cursor has of a process: the low bits of a stage's instance, or a gateway's series.
type mark struct {
	role roster.Role
	bits uint32
}

func (p *Process) mark() mark {
	if p.Info.Role == roster.Gateway {
		return mark{roster.Gateway, p.Info.Series}
	}
	return mark{roster.Stage, uint32(p.Record.Instance)}
}

// cell has the listed processes of one.
type cell struct {
	stages   map[*Process]struct{}
	byStage  []int      // counts those
	gateways []*Process // by name
}

// Layout sorts the processes of a gateway's version into the cells of a deal. What it does for a change of the
// directory does not grow with the fleet. It is not safe for concurrent use.
type Layout struct {
	size   Size
	stages int

	members    map[string]*member
	listed     map[string]*Process
	left       []*Process // within Memory, oldest first
	byMark     map[mark]*Process
	byInstance map[uint64][]*Process // listed gateways; one has two names while it changes its own
	byRole     map[int]int           // members
	onHost     map[string]int        // listed stages

	deal     Deal
	previous previous
	cells    []cell
	changed  bool // the deal or a cell's gateways, since the last Update
	dealing
}

// NewLayout returns the layout of an empty fleet, for a pipeline of so many stages.
func NewLayout(size Size, stages int) *Layout {
	l := &Layout{
		size: size, stages: stages, dealing: dealing{gatheredAt: clock.Never, firstSeen: map[*member]struct{}{}},
		members: map[string]*member{}, listed: map[string]*Process{}, byMark: map[mark]*Process{},
		byInstance: map[uint64][]*Process{}, byRole: map[int]int{}, onHost: map[string]int{},
	}
	l.SetDeal(Deal{}, 0)
	return l
}

// SetDeal sorts all processes anew.
func (l *Layout) SetDeal(deal Deal, now clock.Time) {
	l.previous.follow(l.deal, deal, now)
	l.deal, l.changed, l.cells = deal, true, make([]cell, deal.count())
	l.stirredAt, l.dealBy = now, now+maxUnsettled
	for i := range l.cells {
		l.cells[i] = cell{stages: map[*Process]struct{}{}, byStage: make([]int, l.stages)}
	}
	for _, m := range l.members {
		before := m.cell
		if l.seat(m); m.cell != before {
			m.movedAt = l.previous.endedAt
		}
	}
}

func (l *Layout) seat(m *member) {
	m.cell, m.seated = l.deal.cellOf(m.name, m.position)
	if m.role != gatewayRole {
		l.previous.stages[l.previous.cellOf(m)][m] = struct{}{}
	}
	for _, p := range m.listed {
		l.enter(p)
	}
}

func (l *Layout) enter(p *Process) {
	c := &l.cells[p.Cell()]
	if p.Info.Role == roster.Stage {
		c.stages[p] = struct{}{}
		c.byStage[p.Info.Stage]++
		return
	}
	at, _ := slices.BinarySearchFunc(c.gateways, p, byName)
	c.gateways, l.changed = slices.Insert(c.gateways, at, p), true
}

func (l *Layout) leave(p *Process) {
	c := &l.cells[p.Cell()]
	if p.Info.Role == roster.Gateway {
		c.gateways, l.changed = without(c.gateways, p), true
		return
	}
	delete(c.stages, p)
	c.byStage[p.Info.Stage]--
}

func byName(a, b *Process) int { return cmp.Compare(a.Record.Name, b.Record.Name) }

func without(all []*Process, p *Process) []*Process {
	return slices.DeleteFunc(all, func(other *Process) bool { return other == p })
}

// Put takes a name's new record.
func (l *Layout) Put(record directory.Record, info roster.Info, now clock.Time) {
	isGateway := info.Role == roster.Gateway
	if p := l.listed[record.Name]; p != nil && p.Record.Instance == record.Instance {
		differs := p.Info.Draining != info.Draining || p.Record.Epoch != record.Epoch || p.Record.Address != record.Address
		p.Record, p.Info, l.changed = record, info, l.changed || isGateway && differs
		return
	}
	l.Remove(record.Name, now)
	at := position{info.Stage, info.Replica, info.Host, info.Zone}
	if isGateway {
		at = position{role: gatewayRole, zone: info.Zone}
	}
	p := &Process{Record: record, Info: info, member: l.memberAt(record.Name, at, now)}
	p.member.processes++
	p.member.listed = append(p.member.listed, p)
	l.listed[record.Name], l.byMark[p.mark()], l.stirredAt = p, p, now
	if l.enter(p); isGateway {
		l.byInstance[record.Instance] = append(l.byInstance[record.Instance], p)
		l.noteGateway(now)
	} else {
		l.onHost[info.Host]++
		l.noteStage(p.member, now)
	}
}

// memberAt returns the member for a name's new holder.
func (l *Layout) memberAt(holder string, at position, now clock.Time) *member {
	name := roster.PublicName(holder)
	m := l.members[name]
	switch {
	case m == nil:
		m = &member{name: name}
		l.members[name] = m
	case m.position == at, holder != name: // a successor stays in the cell of the holder that it relieves, until it has the name
		return m
	default:
		l.count(m, -1, now)
		delete(l.previous.stages[l.previous.cellOf(m)], m)
		for _, p := range m.listed {
			l.leave(p)
		}
	}
	m.position = at
	l.count(m, 1, now)
	l.seat(m)
	return m
}

// Remove takes a name's end, if it is listed.
func (l *Layout) Remove(name string, now clock.Time) {
	p := l.listed[name]
	if p == nil {
		return
	}
	delete(l.listed, name)
	l.leave(p)
	p.member.listed = without(p.member.listed, p)
	p.leftAt, l.left, l.stirredAt = now, append(l.left, p), now
	if instance := p.Record.Instance; p.Info.Role == roster.Gateway {
		if l.byInstance[instance] = without(l.byInstance[instance], p); len(l.byInstance[instance]) == 0 {
			delete(l.byInstance, instance)
		}
	} else if l.onHost[p.Info.Host]--; l.onHost[p.Info.Host] == 0 {
		delete(l.onHost, p.Info.Host)
	}
}

// Update forgets those that left long ago. It reports whether the deal, or any cell's gateways, have changed since its last call.
func (l *Layout) Update(now clock.Time) (changed bool) {
	for ; len(l.left) > 0 && now-l.left[0].leftAt > Memory; l.left = l.left[1:] {
		p := l.left[0]
		if l.byMark[p.mark()] == p {
			delete(l.byMark, p.mark())
		}
		if p.member.processes--; p.member.processes == 0 {
			l.count(p.member, -1, now)
			p.member.cell = 0 // a stage that is known by its word may outlast it, and its cell
			delete(l.members, p.member.name)
			delete(l.firstSeen, p.member)
			delete(l.previous.stages[l.previous.cellOf(p.member)], p.member)
		}
	}
	changed, l.changed = l.changed, false
	return changed
}

// Count is the number of cells.
func (l *Layout) Count() int { return len(l.cells) }

// Deal is as in roster.Info. It is 0 for one cell.
func (l *Layout) Deal() uint32 { return l.deal.ID }

// Dealt returns the deal that is in use.
func (l *Layout) Dealt() Deal { return l.deal }

// Find returns the process that has a name, or nil.
func (l *Layout) Find(name string) *Process { return l.listed[name] }

// Gateways returns a cell's, by name. The caller must not keep or change the slice.
func (l *Layout) Gateways(cell int) []*Process { return l.cells[cell].gateways }

// Gateway returns a listed one, or nil.
func (l *Layout) Gateway(instance uint64) *Process {
	if names := l.byInstance[instance]; len(names) > 0 {
		return slices.MinFunc(names, byName)
	}
	return nil
}

// Stages yields a cell's listed stages, in no order.
func (l *Layout) Stages(cell int) iter.Seq[*Process] { return maps.Keys(l.cells[cell].stages) }

// Has reports whether a cell has a listed process of a stage.
func (l *Layout) Has(cell, stage int) bool { return l.cells[cell].byStage[stage] > 0 }

// StagesOn is how many a machine runs.
func (l *Layout) StagesOn(host string) int { return l.onHost[host] }

// Marked returns a process that a cursor names, even if it has lately left, or nil.
func (l *Layout) Marked(role roster.Role, bits uint32) *Process { return l.byMark[mark{role, bits}] }

// Owner returns the gateway that issued a cursor, or nil. Its Info has the newer of the scopes in its record and in the
// cursor. Of one that was never listed, as after a restart of everything, there is only the cursor's.
func (l *Layout) Owner(series uint32, inCursor roster.Scope) *Process {
	listed := l.Marked(roster.Gateway, series)
	switch {
	case inCursor.Cell <= 0:
		return listed
	case listed == nil:
		return &Process{Info: roster.Info{Role: roster.Gateway, Scope: inCursor}, member: &member{cell: (inCursor.Cell - 1) % l.Count()}}
	case listed.Info.Deal == inCursor.Deal && listed.Info.Reach >= inCursor.Reach:
		return listed
	}
	p, published := *listed, listed.Info.Serial
	if p.Info.Deal == inCursor.Deal || p.Info.Deal == 0 && published == 0 || inCursor.Deal == l.deal.ID && published < l.deal.Serial {
		p.Info.Scope = inCursor
	}
	return &p
}
