package placement

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file has one rule: a gateway decides alone only what would still fit if every gateway did the same.
// For more, it first claims the room at a holder, which puts all gateways' claims in one order.

// Claim is some room that a request needs, for one holder of its route.
type Claim struct {
	wire.Room
	For *Holder
	// At keeps the order. For room that several holders share, every gateway asks the same one of them.
	At *Holder
	// Sharers are those holders, if the room is memory. What they last reported may be seconds old.
	Sharers []*Holder
}

// Claims returns those that a new request needs before it may take a route.
func (f *Fleet) Claims(route []*Holder, request *Request, now clock.Time) (claims []Claim) {
	gateways := f.Gateways()
	if gateways == 1 || request.Accepted || request.Batch {
		return nil
	}
	ownPart := wire.MaxWait / time.Duration(gateways)
	for _, h := range route {
		positions, stage, bytes := request.ToCompute(h), &f.headroom[h.Stage], f.claim(h, request)
		fillsStage := stage.domains > 0 && (stage.added+bytes)*int64(gateways) > stage.unused(bytes)
		fillsHolder := bytes*int64(gateways) > h.Report.Memory-f.claimed(h)
		if fillsStage || fillsHolder || drained(h, h.Report.Backlog, now)+f.likelyTime(h, positions) > ownPart {
			room := wire.Room{Generations: 1, Bytes: f.Bytes(h, request)}
			room.Positions[wire.PromptSize(timeFor(h, positions))] = int64(positions)
			claims = append(claims, Claim{Room: room, For: h, At: h})
		}
		if column := f.columns[h.Stage]; fillsStage {
			claims = append(claims, Claim{wire.Room{StageGenerations: 1, StageBytes: bytes}, h, arbiter(h, column), slices.Clone(column)})
		}
	}
	return append(claims, f.claimsOnCores(route, request, ownPart, now)...)
}

// claimsOnCores has one for each machine on whose cores the request would make over some time of work wait.
func (f *Fleet) claimsOnCores(route []*Holder, request *Request, ownPart time.Duration, now clock.Time) (claims []Claim) {
	var seen []*corePool
	for _, h := range route {
		pool := f.crowdedPool(h)
		if pool == nil || slices.Contains(seen, pool) {
			continue
		}
		seen = append(seen, pool)
		var own, waiting time.Duration
		for _, other := range pool.holders {
			waiting += f.cpuFor(pool, other, drained(other, other.Report.Backlog, now), 0)
			if route[other.Stage] == other {
				own += f.cpuFor(pool, other, 0, request.ToCompute(other))
			}
		}
		if own+waiting > ownPart*time.Duration(h.Report.Cores) {
			claims = append(claims, Claim{Room: wire.Room{CPU: own}, For: h, At: arbiter(h, pool.holders)})
		}
	}
	return claims
}

// Unwell reports whether a holder is used only as a last resort.
func Unwell(h *Holder) bool { return h.Verdict != health.Serving }

// arbiter picks among a holder and some others.
func arbiter(h *Holder, others []*Holder) *Holder {
	for _, other := range others {
		if !Unwell(other) && other.Instance < h.Instance {
			h = other
		}
	}
	return h
}

// Recount has the next decision go by the latest reports.
func (f *Fleet) Recount(now clock.Time) { f.recount(0, now) }

// AdmitsBehind returns the refusal that a request would get at a holder once some room has gone to others, or nil.
func (f *Fleet) AdmitsBehind(ahead *wire.Room, h *Holder, request *Request, now clock.Time) *OverloadedError {
	f.recount(recountEvery, now)
	f.decisions++
	stage := &f.headroom[h.Stage]
	defer func(report wire.Report, before headroom) { h.Report, *stage = report, before }(h.Report, *stage)
	if pool := f.crowdedPool(h); pool != nil {
		pool.claimed = ahead.CPU
		defer func() { pool.claimed = 0 }()
	}
	h.Report.Others += ahead.Generations
	h.Report.Reserved += ahead.Bytes
	for size, positions := range ahead.Positions {
		chargePrompts(h, size, timeFor(h, int(positions)))
	}
	stage.used, stage.added = stage.used.plus(amount{bytes: ahead.StageBytes, generations: float64(ahead.StageGenerations)}), 0
	if full := f.admits(h, request, min(request.ToCompute(h), request.Left(h)), now); full != nil {
		return f.refusal(h.Stage, full)
	}
	return nil
}
