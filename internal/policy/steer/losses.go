package steer

import (
	"fmt"
	"slices"
	"time"

	"fernhollow.example/baton/internal/policy/health"
	"fernhollow.example/baton/internal/protocol/owner"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file decides what a lost binding says about its generation, and when a generation is given up.

const (
	// maxDivergences is how often a stage's rebuild may fail to match before the generation fails.
	maxDivergences = 2
	// retryAfter spaces out the tries of a holder that has declined or dropped a stage.
	retryAfter = 100 * time.Millisecond
	// A bad request is remembered for banTime. So are at most maxBans.
	banTime = 10 * time.Minute
	maxBans = 1 << 16
)

func (s policy) Lost(b *owner.Binding, how owner.Loss, now clock.Time) (wire.Trial, error) {
	g, h := b.Generation(), holderOf(b.Peer())
	if how.Trying && (s.health.Stuck(h) || how.HungUp && s.stagePlan(g, b.Stage()).record.LastChance()) {
		how.Died = true // a stuck stage exits too, and there may be no proof of an exit
	}
	if how.Dropped == nil && (!how.Died || b.Role() != wire.Current) {
		return wire.Trial{}, nil
	}
	stage := s.stagePlan(g, b.Stage())
	var trial wire.Trial
	var finding health.Finding
	switch m := how.Dropped; {
	case m == nil || m.Cause == wire.ModelStuck && b.Role() == wire.Current:
		trial, finding = s.health.Struck(&stage.record, h, m != nil, g.Fresh(), how.Trying, g.Length())
	case (m.Cause == wire.ModelFailed || m.Cause == wire.ModelPanicked || m.Cause == wire.StepFailed) && b.Role() == wire.Current:
		stage.retryAt = now + retryAfter
		trial, finding = s.health.Failed(&stage.record, h, m, g.Length(), now)
	case m.Cause == wire.Diverged && b.Role() == wire.Current && stage.diverged+1 >= maxDivergences:
		return trial, owner.ErrDiverged
	case m.Cause == wire.Diverged && b.Role() == wire.Current:
		stage.diverged++
		fallthrough
	default:
		stage.refused, stage.retryAt = h, now+retryAfter
	}
	switch finding {
	case health.Poisonous:
		s.ban(planOf(g).request, now)
		return trial, fmt.Errorf("%w at stage %d", owner.ErrPoisonous, b.Stage())
	case health.Hopeless:
		return trial, fmt.Errorf("%w at stage %d, wherever it was tried", owner.ErrModel, b.Stage())
	default:
		return trial, nil
	}
}

func (s policy) Cleared(g *owner.Generation, stage int, now clock.Time) {
	s.health.Cleared(&s.stagePlan(g, stage).record, now)
}

func (s *Gateway) ban(request wire.Key, now clock.Time) {
	s.config.Logger.Warn("a request makes the model fail, and is refused from now on", "for", banTime)
	s.bans.add(request, now)
	s.health.Banned(now)
	s.unadvised = append(s.unadvised, request)
	s.tickBy(now, now)
}

// bans are the requests that are known to make engines fail.
type bans struct {
	until map[wire.Key]clock.Time
	order []wire.Key
}

func (b *bans) has(request wire.Key, now clock.Time) bool { return now < b.until[request] }

func (b *bans) add(request wire.Key, now clock.Time) {
	if b.until == nil {
		b.until = map[wire.Key]clock.Time{}
	}
	for len(b.order) > 0 && (len(b.order) >= maxBans || !b.has(b.order[0], now)) {
		delete(b.until, b.order[0])
		b.order = b.order[1:]
	}
	if !b.has(request, now) {
		b.until[request], b.order = now+banTime, append(b.order, request)
	}
}

// isolation is what the gateway remembers of being cut off.
type isolation struct {
	cutOff bool
	// When the last cut ended, and the count of tokens then.
	healedAt     clock.Time
	healedTokens uint64
}

// sendAway ends the stuck generations that can be resumed, if this gateway is cut off and there is
// another. Their clients could not tell that from a slow model.
func (s *Gateway) sendAway(now clock.Time) {
	i, tokens := &s.isolation, s.Counts().Tokens
	if i.cutOff && !s.health.CutOff() {
		i.healedAt, i.healedTokens = now, tokens
	}
	i.cutOff = s.health.CutOff()
	if !i.cutOff || !slices.ContainsFunc(s.view.gateways, func(name string) bool { return name != s.Name() }) {
		return
	}
	// If cuts come and go with no token between, gateways would pass a client round for ever.
	flapping := i.healedAt > 0 && now-i.healedAt < time.Minute && tokens == i.healedTokens
	for _, g := range s.Generations() {
		if g.Resumable() && (!flapping || !g.Fresh()) && now-g.ProgressAt() > health.CutOffTime {
			s.Cancel(g, owner.ErrCutOff, now)
		}
	}
}
