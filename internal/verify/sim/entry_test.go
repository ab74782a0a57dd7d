package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/internal/wire"
)

// newWithWrongNewcomer has one sound stage, and starts a flawed one. Neither engine takes made-up input.
func newWithWrongNewcomer(t *testing.T, before func(s *script, sound *process)) *script {
	t.Helper()
	s := newChecked(t, 1, func(s *setup) { s.stages, s.replays = 1, true })
	s.request(20, 10)
	s.runFor(time.Second)
	before(s, s.processes[0])
	s.flaws = append(s.flaws, flaw{replica: 9, share: 1})
	s.startStage(9, 0, "", false).engine.slowness = 20
	return s
}

// wrongAnswers sends requests for 10 s.
func (s *script) wrongAnswers() (wrong int) {
	for i := range 20 {
		s.newClient(time.Duration(i)*500*time.Millisecond, 10, 5)
	}
	s.runFor(20 * time.Second)
	for _, c := range s.clients {
		if c.done && c.err == nil && !slices.Equal(c.request.Seen, c.want) {
			wrong++
		}
	}
	return wrong
}

func silenceFor4s(s *script, p *process) { s.after(4*time.Second, s.block(p, s.gateway())) }

func TestAPeerThatIsLostDuringANewcomersCheckStillKeepsItOut(t *testing.T) {
	for name, lose := range map[string]func(*script, *process){
		"dies":         func(s *script, p *process) { s.crash(p, betweenTurns, false, false) },
		"falls silent": silenceFor4s,
	} {
		t.Run(name, func(t *testing.T) {
			s, asked := newWithWrongNewcomer(t, func(*script, *process) {}), false
			s.overhear = func(m wire.Message) {
				_, isCheck := m.(*wire.Check)
				asked = asked || isCheck
			}
			s.await("its check", func() bool { return asked })
			s.runFor(50 * time.Millisecond)
			lose(s, s.processes[0])
			wrong := s.wrongAnswers()
			s.expect(wrong == 0, "measured: %d answers were wrong", wrong)
		})
	}
}

func TestKnownSilentPeersLetAWrongNewcomerIn(t *testing.T) {
	s := newWithWrongNewcomer(t, silenceFor4s)
	known.Fails(t, "silent-peers-admit-newcomer", atMost("wrong answers", s.wrongAnswers(), 0))
}
