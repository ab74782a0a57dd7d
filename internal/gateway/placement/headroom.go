package placement

import (
	"math"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file has one rule: all that a stage accepts must fit what would be left after its largest loss.
//
// Streams stop without memory, so it is always kept. Without the engines' time they only slow down, and new
// requests are refused. So time is kept only for a zone, and batch work may use it: see journal/room-for-a-loss.md.

const (
	// recountEvery bounds the cost of totals, which go through every holder. Requests are added as they come.
	recountEvery = 50 * time.Millisecond
	// replacementTime is how long a stage that has shrunk may use the room that it had kept. If it kept room
	// for the next loss at once, the very loss that it was ready for would bring refusals.
	replacementTime = time.Minute
)

var (
	memoryRoomLimit  = &limit{cause: "lacks the memory for this request, beside the room kept for a loss", lasts: time.Second}
	tokenRoomLimit   = &limit{cause: "runs all the generations that it can, beside the room kept for a loss", lasts: time.Second}
	timeRoomLimit    = &limit{cause: "computes all the prompts that it can, beside the room kept for a loss", lasts: time.Second}
	unconfirmedLimit = &limit{cause: "may have given its last memory to other gateways", lasts: recountEvery, guessed: true}
	noHeirLimit      = &limit{cause: "lacks a peer with the memory to take this request over", lasts: time.Second}
)

// scope is what a stage must be able to lose.
type scope uint8

const (
	oneProcess scope = iota
	oneMachine
	oneZone
)

// domain names the holders that are lost together.
type domain struct {
	name     string
	instance uint64
}

func (s scope) domainOf(h *Holder) domain {
	switch s {
	case oneZone:
		return domain{name: h.Zone}
	case oneMachine:
		return domain{name: h.Host}
	default:
		return domain{instance: h.Instance}
	}
}

// amount is some work, or the room for it.
type amount struct {
	bytes       int64
	generations float64
	engines     float64 // see wire.Costs.Use
}

func (a amount) plus(b amount) amount {
	return amount{a.bytes + b.bytes, a.generations + b.generations, a.engines + b.engines}
}

func (a amount) minus(b amount) amount {
	return amount{a.bytes - b.bytes, a.generations - b.generations, a.engines - b.engines}
}

func (a amount) atLeast(b amount) amount {
	return amount{max(a.bytes, b.bytes), max(a.generations, b.generations), max(a.engines, b.engines)}
}

func (a amount) atMost(b amount) amount {
	return amount{min(a.bytes, b.bytes), min(a.generations, b.generations), min(a.engines, b.engines)}
}

// leaders is the highest of some values, and the highest outside that one's domain.
type leaders struct {
	domain        domain
	first, second int64
}

func (l *leaders) add(d domain, value int64) {
	switch {
	case d == l.domain:
		l.first = max(l.first, value)
	case value > l.first:
		*l = leaders{d, value, l.first}
	default:
		l.second = max(l.second, value)
	}
}

func (l *leaders) outside(d domain) int64 {
	if d == l.domain {
		return l.second
	}
	return l.first
}

// headroom is the totals of one stage.
type headroom struct {
	scope            scope
	domains, holders int
	// used counts the work of holders that are leaving too, and capacity only those that stay. usable is what may be used.
	used, usable, capacity amount
	// added is the bytes of used that this gateway has added since the count. Each of the others may have added as many.
	added int64
	// left is the most that a loss would have left, within the last replacementTime.
	left survivors
	// largest is the holders' memory, and roomiest what is free of it.
	largest, roomiest leaders
	// A generation cannot be divided. lastHeir, if not nil, is the only holder with room for the stage's longest.
	lastHeir *Holder
	longest  int64
}

// survivors is what a stage would have after its largest loss.
type survivors struct {
	amount
	zones       int     // 0 unless the loss is of one
	lostHolders float64 // of average size
	seenAt      clock.Time
}

func stays(h *Holder) bool { return h.Verdict <= health.Draining && !h.Leaving }

// claimed is the memory that a holder's generations will need. With no disk, standbys would be
// lost to answers that turn out long, so each counts as the longest that it may be.
func (f *Fleet) claimed(h *Holder) int64 {
	r := &h.Report
	if Live(h) == 0 { // the report may be of generations that have ended
		return r.Results
	}
	growth := max(r.Most-r.Reserved, 0)
	if !r.Diskless {
		positions := h.Link.Running()*f.OwnGrowth + r.Others*f.OthersGrowth
		growth = min(growth, int64(positions)*wire.PositionBytes(f.spec, h.Stage))
	}
	return r.Committed() + growth
}

// claim is what a request adds to claimed.
func (f *Fleet) claim(h *Holder, request *Request) int64 {
	if h.Report.Diskless {
		return f.most(h.Stage, request) - f.sharedBytes(h, request, request.Positions)
	}
	positions := request.Expected + request.Growth
	return f.bytes(h.Stage, positions) + request.Extras.Fields - f.sharedBytes(h, request, positions)
}

// pinned is the memory of standbys that have no disk to go to.
func pinned(h *Holder) int64 {
	if h.Report.Diskless {
		return h.Report.Loaded
	}
	return 0
}

// roomBeside is what a holder could give to a peer's generation, or to its standby, with some memory in use.
func roomBeside(h *Holder, used int64) int64 {
	if h.Report.Diskless {
		return standbyRoom(h.Report.Memory, used)
	}
	return h.Report.Memory - used
}

// sharers is how many engines share each core of a holder's machine, and at least 1. One that waits for a device needs little of it.
func (f *Fleet) sharers(h *Holder) float64 {
	if h.Report.Cores == 0 || !f.machines {
		return 1
	}
	engines := float64(len(h.Neighbours()) + h.Unlisted)
	if cpu := &h.Report.CPU; h.Report.Pace > 0 && cpu.Used > 0 {
		engines *= float64(cpu.EnginePercent) / 100
	}
	return max(engines/float64(h.Report.Cores), 1)
}

// engineUse is a holder's wire.Costs.Use, as a share of what it could do if its neighbours were as busy.
func (f *Fleet) engineUse(h *Holder, now clock.Time) float64 {
	use := float64(h.Report.Use) * math.Exp(-float64(max(now-h.HeardAt, 0))/float64(wire.UseMemory)) // an idle holder does not report
	crowding := f.sharers(h)
	if cpu := &h.Report.CPU; cpu.Used > 0 { // its calls' times have the present waits for a core in them
		crowding = max(crowding*cpu.Used/(cpu.Used+cpu.Waited), 1)
	}
	return min(use*crowding, 1) * speed(h)
}

func (f *Fleet) capacityOf(h *Holder) amount {
	return amount{h.Report.Memory, float64(f.MaxLive(h)) / f.sharers(h), speed(h)}
}

// Changed is for when a holder's verdict has. The next request then sees fresh totals.
func (f *Fleet) Changed() { f.counted, f.knowsLightest, f.knowsFloors = false, false, false }

// recount works the totals out again, if they are older than some age.
func (f *Fleet) recount(maxAge time.Duration, now clock.Time) {
	if f.counted && now-f.countedAt < maxAge {
		return
	}
	for stage, column := range f.columns {
		staying := slices.DeleteFunc(slices.Clone(column), func(h *Holder) bool { return !stays(h) })
		f.headroom[stage] = f.count(column, staying, f.headroom[stage].left, now)
		measured := slices.DeleteFunc(staying, func(h *Holder) bool { return h.Report.Pace == 0 })
		f.learnCosts(stage, measured)
		learnSpeeds(measured, min(now-f.countedAt, time.Second))
	}
	f.countPools()
	f.counted, f.countedAt = true, now
}

func (f *Fleet) count(column, staying []*Holder, before survivors, now clock.Time) headroom {
	room := headroom{scope: f.scopeOf(staying), holders: len(staying)}
	byDomain := make(map[domain]amount, len(staying))
	var lost amount
	for _, h := range staying {
		d, capacity := room.scope.domainOf(h), f.capacityOf(h)
		sum := byDomain[d].plus(capacity)
		byDomain[d], lost, room.capacity = sum, lost.atLeast(sum), room.capacity.plus(capacity)
		room.largest.add(d, h.Report.Memory)
		room.roomiest.add(d, roomBeside(h, f.claimed(h)+pinned(h)))
	}
	for _, h := range column {
		if h.Verdict <= health.Broken {
			room.used = room.used.plus(amount{f.claimed(h), float64(Live(h)), f.engineUse(h, now)})
		}
	}
	room.domains = len(byDomain)
	switch {
	case room.domains < 2: // nothing would be left, so refusals would protect nobody
		lost = amount{}
	case room.scope != oneZone:
		lost.generations, lost.engines = 0, 0
	}
	room.usable = room.capacity.minus(lost)
	room.left = survivors{amount: room.usable, lostHolders: float64(len(staying)) * float64(lost.bytes) / float64(max(room.capacity.bytes, 1)), seenAt: now}
	if room.scope == oneZone {
		room.left.zones = room.domains - 1
	}
	if before.bytes > room.usable.bytes && now-before.seenAt < replacementTime {
		room.left, room.usable = before, room.usable.atLeast(before.atMost(room.capacity))
	}
	room.lastHeir, room.longest = f.lastHeir(staying, room.scope)
	return room
}

// scopeOf picks a zone only among three or more, since the room for one of two is half of the fleet.
func (f *Fleet) scopeOf(holders []*Holder) scope {
	second := slices.IndexFunc(holders, func(h *Holder) bool { return h.Zone != holders[0].Zone })
	inThirdZone := func(h *Holder) bool { return h.Zone != holders[0].Zone && h.Zone != holders[second].Zone }
	switch {
	case !f.NoZoneReserve && second >= 0 && slices.ContainsFunc(holders, inThirdZone):
		return oneZone
	case slices.ContainsFunc(holders, func(h *Holder) bool { return h.Host != holders[0].Host }):
		return oneMachine
	}
	return oneProcess
}

// lastHeir returns the size of the longest generation, and the holder that could take it over if there is only one.
func (f *Fleet) lastHeir(holders []*Holder, s scope) (heir *Holder, longest int64) {
	var at domain
	for _, h := range holders {
		if bytes := min(h.Report.Longest, f.claimed(h)-h.Report.Results); bytes > longest {
			longest, at = bytes, s.domainOf(h)
		}
	}
	isHeir := func(h *Holder) bool { return s.domainOf(h) != at && roomBeside(h, f.claimed(h)) >= longest }
	if i := slices.IndexFunc(holders, isHeir); longest > 0 && i >= 0 && !slices.ContainsFunc(holders[i+1:], isHeir) {
		return holders[i], longest
	}
	return nil, longest
}

// keepsHeadroom returns the limit that a request would pass at a holder, or nil.
func (f *Fleet) keepsHeadroom(h *Holder, request *Request) *limit {
	room, bytes := &f.headroom[h.Stage], f.claim(h, request)
	if room.domains == 0 { // every holder is suspect, and most will answer a moment later
		return nil
	}
	unused := room.unused(bytes)
	spare := times(room.usable.bytes, request.spare())
	// Peers' reports can be seconds old, so each holder also stops once it has its own part.
	own, part := f.claimed(h), times(room.usable.bytes, float64(h.Report.Memory)/float64(max(room.capacity.bytes, 1)))
	switch {
	case own+bytes > h.Report.Memory:
		return memoryLimit
	case bytes > unused, room.used.bytes+spare > room.usable.bytes, own >= part:
		return memoryRoomLimit
	case h == room.lastHeir && roomBeside(h, own+bytes) < room.longest:
		return memoryRoomLimit
	case !f.hasHeir(h, request):
		return noHeirLimit
	case room.usable.generations < room.capacity.generations && room.used.generations >= room.usable.generations*(1+request.Leeway/2):
		return tokenRoomLimit
	case room.scope == oneZone && room.used.engines >= room.usable.engines*(1+request.Leeway/2) && room.usable.engines < room.capacity.engines:
		return timeRoomLimit
	case room.added > 0 && bytes+(room.added+bytes)*int64(f.Gateways()-1) > unused:
		return unconfirmedLimit
	}
	return nil
}

// unused is the memory that is left for a generation of some bytes.
func (r *headroom) unused(bytes int64) int64 { return r.usable.bytes - r.used.bytes - r.gaps(bytes) }

// gaps is the memory that the survivors could not use, if all generations were of the average size with one
// more of some bytes. Each survivor but the last would be left with less than one of them.
func (r *headroom) gaps(bytes int64) int64 {
	memory := max(r.capacity.bytes/int64(r.holders), 1)
	size := max((r.used.bytes+bytes)/int64(r.used.generations+1), 1)
	gaps := min(max(r.usable.bytes/memory-1, 0), int64(r.used.generations)) // none while idle, so that any size gets in
	return gaps * (memory % size)
}

// hasHeir reports whether some holder that would outlive this one could take a request over, or none would outlive it.
func (f *Fleet) hasHeir(h *Holder, request *Request) bool {
	room := &f.headroom[h.Stage]
	d := room.scope.domainOf(h)
	return room.domains < 2 || room.largest.outside(d) >= f.most(h.Stage, request) && room.roomiest.outside(d) >= f.claim(h, request)
}

// ChargeRequest counts a new generation with some positions to compute, until its holder's reports do.
func (f *Fleet) ChargeRequest(h *Holder, request *Request, positions int) {
	defer f.expectShared(h, &request.Prompt)
	if request.Batch {
		chargeBatch(h, f.Bytes(h, request), positions)
		h.Report.Batch.Extras += request.Extras.Weight(f.spec, h.Stage)
		return
	}
	room, bytes := &f.headroom[h.Stage], f.claim(h, request)
	room.used, room.added = room.used.plus(amount{bytes: bytes, generations: 1}), room.added+bytes
	Charge(h, f.Bytes(h, request), positions)
	f.ChargeGrowth(h, request)
}
