package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
)

// This file has streams that share the memory of a prefix.

const prefixesMode = "prefixes"

// runWithPrefixes adds a crowd that begins alike to the mode of a seed. A third of the seeds have tiers too.
func runWithPrefixes(seed uint64, trace io.Writer) Result {
	m := *modeOf(seed)
	m.name, m.crowds, m.tiered = prefixesMode, true, seed/uint64(len(modes))%3 == 0 && !m.covered && !m.gentle
	return runMode(&m, seed, trace)
}

func TestCrowdsThatSharePrefixesKeepEveryPromise(t *testing.T) {
	t.Parallel()
	forked := 0
	for seed := range uint64(60) {
		r := runWithPrefixes(seed, tracer())
		if !r.OK() {
			t.Fatal(r.String())
		}
		if r.forks > 0 {
			forked++
		}
	}
	if forked < 40 {
		t.Errorf("only %d runs forked a state", forked)
	}
}

// crowdPrefix takes 0.4 s to compute, and a sixth of a stage's memory.
const crowdPrefix = 4096

func forking(s *setup) {
	s.stages, s.cost, s.keepTurns, s.disks, s.maxPositions, s.stateIgnoresSampling = 2, 100*time.Microsecond, time.Minute, true, 70_000, true
	s.stateBytes, s.device.forkBlock, s.memory = 1024, 1, 6*crowdPrefix*1024
}

// askAllAbout sends 30 more requests at once that begin like a running one, and waits until all stream.
func (s *script) askAllAbout(first *client) (all []*client) {
	for range 30 {
		all = append(all, s.askAbout(first, crowdPrefix, 150))
	}
	for _, c := range all {
		s.awaitTokens(c, 1)
	}
	return all
}

// computedPrefixes is how many times over the record has the prefix in events of some kinds, at stage 0.
func (s *script) computedPrefixes(kinds ...record.Kind) int {
	positions := 0
	for _, e := range s.record {
		if slices.Contains(kinds, e.Kind) && e.Stage == 0 {
			positions += max(min(e.From+e.Count, crowdPrefix)-e.From, 0)
		}
	}
	return positions / crowdPrefix
}

func TestACrowdHoldsItsPrefixOnceAndFailsOverWithIt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		standby    placement.Standby
		activation int
		wait       time.Duration
		made       int // how often, for 31 streams
	}{
		{placement.Always, 0, 200 * time.Millisecond, 4},
		{placement.Always, 2048, 200 * time.Millisecond, 7}, // with large logs, the standbys of those that compute it share nothing
		{placement.Never, 0, 1500 * time.Millisecond, 4},
		{placement.Never, 2048, 1500 * time.Millisecond, 4},
	} {
		t.Run(fmt.Sprint(c.standby, c.activation), func(t *testing.T) {
			s := newScript(t, forking, func(s *setup) {
				s.standby, s.activationBytes = c.standby, c.activation
				s.memory += 6 * crowdPrefix * int64(c.activation)
			})
			first := s.request(crowdPrefix+10, 400)
			s.runFor(10 * time.Millisecond) // it has hardly begun
			all := s.askAllAbout(first)
			s.runFor(time.Second)
			s.kill(s.at(first, 0))
			killedAt := s.now
			had := map[*client]int{}
			for _, each := range all {
				had[each] = len(each.request.Seen)
			}
			s.await("every stream to go on", func() bool {
				return !slices.ContainsFunc(all, func(each *client) bool { return len(each.request.Seen) < had[each]+2 })
			})
			s.expect(s.now-killedAt < c.wait, "the streams waited %v", s.now-killedAt)
			figures := s.finish()
			for _, each := range all {
				s.expect(each.preemptions == 0 && each.refusedBy == nil, "client %d was preempted or refused", each.number)
			}
			made := s.computedPrefixes(record.Stepped, record.Rebuilt, record.Copied)
			s.expect(made <= c.made && figures.Failovers > 5, "three holders got the prefix %d times, with %d failovers", made, figures.Failovers)
		})
	}
}

func TestKeysShareNoPrefix(t *testing.T) {
	s := newScript(t, forking, func(s *setup) { s.replicas = 1 })
	first := s.streaming(crowdPrefix + 10)
	before := s.at(first, 0).holder.ClaimedBytes()
	stranger := s.askAbout(first, crowdPrefix, 100)
	stranger.request.Client = "another key"
	s.awaitTokens(stranger, 1)
	claimed := s.at(first, 0).holder.ClaimedBytes() - before
	s.expect(s.counts.forks == 0 && stranger.reused == 0 && claimed > crowdPrefix*1024, "another key reused %d positions, and claimed %d bytes", stranger.reused, claimed)
	s.finishSmoothly()
}

func TestFollowersGoOnWithoutALeaderThatStalls(t *testing.T) {
	s := newScript(t, forking, func(s *setup) { s.replicas, s.gateways = 1, 2 })
	gateways := slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p.owner == nil })
	first := s.request(crowdPrefix+10, 5)
	first.via = gateways[0]
	s.runFor(100 * time.Millisecond)
	s.freezeFor(gateways[0], betweenTurns, 5*time.Second)
	began, next := s.now, s.askAbout(first, crowdPrefix, 5)
	next.via = gateways[1]
	s.awaitTokens(next, 1)
	s.expect(s.now-began < 2500*time.Millisecond, "the first token took %v", s.now-began)
	s.finish()
}
