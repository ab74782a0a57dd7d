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

const (
	// Memory is how long a name that has left still counts. So a loss or a restart moves nobody.
	Memory = 5 * time.Minute
	// SettleTime is how long the directory must be still before a changed fleet is dealt again. That waits for at most maxUnsettled.
	SettleTime, maxUnsettled = 5 * time.Second, time.Minute

	unplaced = -1
)

// member is a public name that is in the directory, or was lately.
type member struct {
	position
	cell int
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

// Layout is one gateway's division of the processes of its version. It is not safe for concurrent use.
type Layout struct {
	size   Size
	stages int

	members map[string]*member
	listed  map[string]*Process
	left    []*Process // within Memory, oldest first
	byMark  map[mark]*Process
	byRole  map[int]int           // members
	onHost  map[string][]*Process // listed stages

	count    int
	deal     uint32
	gateways [][]*Process // by cell, and then by name
	stale    bool         // gateways is out of date
	// A process last came or went at stirredAt. dealBy is the latest time for the next deal.
	stirredAt, dealBy clock.Time
}

// NewLayout returns the layout of an empty fleet, for a pipeline of so many stages.
func NewLayout(size Size, stages int) *Layout {
	return &Layout{
		size: size, stages: stages, count: 1, gateways: make([][]*Process, 1), dealBy: clock.Never,
		members: map[string]*member{}, listed: map[string]*Process{}, byMark: map[mark]*Process{},
		byRole: map[int]int{}, onHost: map[string][]*Process{},
	}
}

// Put takes a name's new record. Call Update before the next question.
func (l *Layout) Put(record directory.Record, info roster.Info, now clock.Time) {
	at := position{info.Stage, info.Replica, info.Host, info.Zone}
	if info.Role == roster.Gateway {
		at, l.stale = position{role: gatewayRole, zone: info.Zone}, true
	}
	if p := l.listed[record.Name]; p != nil && p.Record.Instance == record.Instance {
		p.Record, p.Info = record, info
		return
	}
	l.Remove(record.Name, now)
	name := roster.PublicName(record.Name)
	m := l.members[name]
	if m == nil {
		m = &member{}
		l.members[name] = m
		l.byRole[at.role]++
		l.seat(name, at, now)
	}
	// A successor stays in the cell of the holder that it relieves, until it has the name.
	if m.position != at && record.Name == name {
		l.seat(name, at, now)
	}
	p := &Process{Record: record, Info: info, member: m}
	m.processes++
	l.listed[record.Name], l.byMark[p.mark()], l.stirredAt = p, p, now
	if info.Role == roster.Stage {
		l.onHost[info.Host] = append(l.onHost[info.Host], p)
	}
}

// seat gives a member a cell until the next deal, and moves no other.
func (l *Layout) seat(name string, at position, now clock.Time) {
	m, neighbours := l.members[name], l.onHost[at.host]
	m.position, l.dealBy = at, min(l.dealBy, now+maxUnsettled)
	m.cell = favourite(l.size.groupOf(name, at, len(neighbours)+1), l.count, func(int) bool { return true })
	if at.role == gatewayRole || len(neighbours) >= l.size.Machine {
		return
	}
	for _, p := range neighbours {
		if p.member != m && p.member.host == at.host {
			m.cell = p.Cell()
		}
	}
}

// Remove takes a name's end, if it is listed. Call Update before the next question.
func (l *Layout) Remove(name string, now clock.Time) {
	p := l.listed[name]
	if p == nil {
		return
	}
	delete(l.listed, name)
	p.leftAt, l.left, l.stirredAt = now, append(l.left, p), now
	if p.Info.Role == roster.Gateway {
		l.stale = true
		return
	}
	host := p.Info.Host
	if l.onHost[host] = slices.DeleteFunc(l.onHost[host], func(other *Process) bool { return other == p }); len(l.onHost[host]) == 0 {
		delete(l.onHost, host)
	}
}

func (l *Layout) forget(now clock.Time) {
	for ; len(l.left) > 0 && now-l.left[0].leftAt > Memory; l.left = l.left[1:] {
		p := l.left[0]
		if l.byMark[p.mark()] == p {
			delete(l.byMark, p.mark())
		}
		if p.member.processes--; p.member.processes == 0 {
			l.byRole[p.member.role]--
			p.member.cell = 0 // a stage that is known by its word may outlast it, and its cell
			delete(l.members, roster.PublicName(p.Record.Name))
			l.stirredAt, l.dealBy = now, min(l.dealBy, now+maxUnsettled)
		}
	}
}

// Update brings the cells up to date. It reports whether they were dealt again, or their gateways have changed.
func (l *Layout) Update(now clock.Time) (changed bool) {
	l.forget(now)
	due := l.dealBy != clock.Never && now >= min(l.dealBy, l.stirredAt+SettleTime)
	// A fleet that is starting must not wait to be divided, or every gateway would dial all of it.
	if count := l.size.count(l.byRole, l.stages); due || count > l.count {
		l.count, l.dealBy, l.stale = count, clock.Never, true
		groups := l.size.groups(l.members)
		deal(groups, l.count)
		l.deal = digest(groups)
	}
	if l.stale {
		l.gateways = make([][]*Process, l.count)
		for _, p := range l.Where(func(p *Process) bool { return p.Info.Role == roster.Gateway }) {
			l.gateways[p.Cell()] = append(l.gateways[p.Cell()], p)
		}
	}
	changed, l.stale = l.stale, false
	return changed
}

// Count is the number of cells.
func (l *Layout) Count() int { return l.count }

// Deal is as in roster.Info. It is 0 for one cell.
func (l *Layout) Deal() uint32 { return l.deal }

// Find returns the process that has a name, or nil.
func (l *Layout) Find(name string) *Process { return l.listed[name] }

// Where returns the listed processes that fit, by name.
func (l *Layout) Where(fits func(*Process) bool) []*Process {
	found := slices.DeleteFunc(slices.Collect(maps.Values(l.listed)), func(p *Process) bool { return !fits(p) })
	slices.SortFunc(found, func(a, b *Process) int { return cmp.Compare(a.Record.Name, b.Record.Name) })
	return found
}

// Gateways returns a cell's, by name. The caller must not change the slice.
func (l *Layout) Gateways(cell int) []*Process { return l.gateways[cell] }

// Gateway returns a listed one, or nil.
func (l *Layout) Gateway(instance uint64) *Process {
	for _, gateways := range l.gateways {
		if i := slices.IndexFunc(gateways, func(p *Process) bool { return p.Record.Instance == instance }); i >= 0 {
			return gateways[i]
		}
	}
	return nil
}

// Stages yields a cell's listed stages, in no order.
func (l *Layout) Stages(cell int) iter.Seq[*Process] {
	return func(yield func(*Process) bool) {
		for _, p := range l.listed {
			if p.Info.Role == roster.Stage && p.Cell() == cell && !yield(p) {
				return
			}
		}
	}
}

// StagesOn is how many a machine runs.
func (l *Layout) StagesOn(host string) int { return len(l.onHost[host]) }

// Marked returns a process that a cursor names, even if it has lately left, or nil.
func (l *Layout) Marked(role roster.Role, bits uint32) *Process { return l.byMark[mark{role, bits}] }
