package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
)

// The resume cannot reach its holder, and goes to a peer. The holder is back when that peer is lost, with results that no other has.
func TestTheHeirOfAResumeRedoesNoStep(t *testing.T) {
	t.Parallel()
	models := map[string]func(*setup){"exact": func(*setup) {}, "inexact": inexact, "large logs": wideActivations, "three replicas": replicas(3)}
	for model, change := range models {
		for _, place := range [][2]int{{0, 1}, {0, 3}, {1, 3}, {2, 3}} {
			for _, fault := range []string{"killed at once", "killed later", "frozen later"} {
				stage, stages := place[0], place[1]
				if model == "three replicas" && fault == "killed at once" {
					continue // the gateway has yet to hear that the holder is back, and has another peer
				}
				if model == "inexact" && stages == 1 && fault != "killed at once" {
					continue // the peer has given other tokens, so the results are of no use
				}
				t.Run(fmt.Sprintf("%s, stage %d of %d, %s", model, stage, stages, fault), func(t *testing.T) {
					s := newScript(t, replicas(2), change, func(s *setup) { s.stages = stages })
					c := s.streaming(200)
					unheard, holder := c.stream, s.at(c, stage)
					c.stream = nil
					s.runFor(1500 * time.Millisecond)
					c.stream = unheard
					passed := unheard.generation.Delivered()
					c.hangUp(0)
					s.runFor(10 * time.Millisecond)
					wake := s.freeze(holder, betweenTurns, false)
					s.runFor(time.Second)
					c.connect()
					peer := s.next(record.Stepped, stage).by
					if wake(); fault != "killed at once" {
						s.awaitTokens(c, 20)
					}
					if fault == "frozen later" {
						s.after(time.Second, s.freeze(peer, betweenTurns, false))
					} else {
						s.kill(peer)
					}
					since := len(s.record)
					if stages == 1 { // or else another stage has told it the tokens
						s.expect(c.stream.generation.Length() < passed, "the resume has already passed the %d earlier positions", passed)
					}
					s.finish()
					again := slices.ContainsFunc(s.record[since:], func(e recorded) bool { return e.Kind == record.Stepped && e.Stage == stage && e.From < passed })
					s.expect(!again, "steps ran again whose results the holder had")
				})
			}
		}
	}
}

// The resume cannot reach any of its holders, and an inexact model goes another way at their peers. One of those is then lost.
func TestAnHeirTakesNoResultsOfAnotherHistory(t *testing.T) {
	t.Parallel()
	for _, place := range [][2]int{{0, 1}, {0, 2}, {1, 2}, {1, 3}} {
		for _, tokens := range []int{1, 2, 20} {
			for _, standby := range []placement.Standby{placement.Never, placement.Always} {
				stage, stages := place[0], place[1]
				t.Run(fmt.Sprintf("stage %d of %d, %d tokens, %v", stage, stages, tokens, standby), func(t *testing.T) {
					s := newScript(t, replicas(2), inexact, func(s *setup) { s.stages, s.standby = stages, standby })
					c := s.streaming(200)
					holders := s.holdersOf(c)
					c.hangUp(1500 * time.Millisecond)
					s.runFor(1510 * time.Millisecond)
					wake := forAll(holders, func(p *process) func() { return s.freeze(p, betweenTurns, false) })
					s.runFor(time.Second)
					c.connect()
					peer := s.next(record.Stepped, stage).by
					wake()
					s.await("another history", func() bool { return s.tokensSinceAFork() >= tokens })
					s.kill(peer)
					s.finish()
					if stage < stages-1 && tokens > 1 { // what its reader has consumed shows the fork at once
						s.expect(!c.diverged, "an heir took results that did not match")
					}
				})
			}
		}
	}
}

// tokensSinceAFork counts a resume's tokens from the first that the earlier generation did not give.
func (s *script) tokensSinceAFork() (count int) {
	first := map[int]uint64{}
	for _, e := range s.record {
		if e.Kind != record.Emitted {
			continue
		}
		if e.Generation == s.clients[0].generations[0] {
			first[e.From] = e.Value
		} else if token, given := first[e.From]; count > 0 || !given || token != e.Value {
			count++
		}
	}
	return count
}
