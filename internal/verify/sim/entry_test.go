package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/wire"
)

// newLone has one sound stage, which has served a request.
func newLone(t *testing.T) *script {
	t.Helper()
	s := newChecked(t, 1, oneCheckedStage)
	s.request(20, 10)
	s.runFor(time.Second)
	return s
}

func newWithWrongNewcomer(t *testing.T, before func(s *script, sound *process)) *script {
	t.Helper()
	s := newLone(t)
	before(s, s.processes[0])
	s.startWrongNewcomer()
	return s
}

func (s *script) startWrongNewcomer() {
	s.flaws = append(s.flaws, flaw{replica: 9, share: 1})
	s.startStage(9, 0, "", false).engine.slowness = 20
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

func TestANewcomerDoesNotOutliveAPeerThatDiesInItsCheck(t *testing.T) {
	s := newWithWrongNewcomer(t, func(*script, *process) {})
	s.runFor(5 * time.Millisecond)
	s.crash(s.processes[0], betweenTurns, false, false)
	s.runFor(2 * time.Minute)
	s.expectNoWrongAnswers()
}

func TestANewcomerDoesNotOutliveASilentPeer(t *testing.T) {
	s := newWithWrongNewcomer(t, silenceFor4s)
	s.runFor(3 * time.Second)
	s.crash(s.processes[0], betweenTurns, false, false)
	s.runFor(2 * time.Minute)
	s.expectNoWrongAnswers()
}

func TestSilentPeersLetNoWrongNewcomerIn(t *testing.T) {
	for name, before := range map[string]func(*script, *process){
		"as it starts": silenceFor4s,
		"long before": func(s *script, sound *process) {
			s.after(12*time.Second, s.block(sound, s.gateway()))
			s.runFor(5 * time.Second)
		},
		"at a gateway that has run no check": func(s *script, sound *process) {
			s.crash(s.gateway(), betweenTurns, false, false)
			second := s.startGateway(1)
			s.runFor(500 * time.Millisecond)
			s.after(4*time.Second, s.block(sound, second))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newWithWrongNewcomer(t, before)
			wrong := s.wrongAnswers()
			s.expect(wrong == 0, "measured: %d answers were wrong", wrong)
		})
	}
}

func TestAGatewayThatHasHeardNoPeerLetsNoWrongNewcomerIn(t *testing.T) {
	s := newWithWrongNewcomer(t, func(s *script, sound *process) {
		s.crash(s.gateway(), betweenTurns, false, false)
		s.after(4*time.Second, s.block(sound, s.startGateway(1)))
	})
	wrong := s.wrongAnswers()
	s.expect(wrong == 0, "measured: %d answers were wrong", wrong)
}

func TestSilentPeersDelayNoSoundNewcomer(t *testing.T) {
	s := newLone(t)
	s.block(s.processes[0], s.gateway())
	admitted := false
	s.overhear = func(m wire.Message) {
		if ruling, ok := m.(*wire.Ruling); ok {
			admitted = ruling.Standing == wire.Admitted
		}
	}
	s.startStage(9, 0, "", false)
	s.runFor(100 * time.Millisecond)
	s.expect(admitted, "it has yet to be admitted")
}
