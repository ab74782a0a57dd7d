package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/wire"
)

func replaying(s *setup) { s.stages, s.replays = 1, true }

// newReplaying has one sound stage, which has served a request. Engines take no made-up input.
func newReplaying(t *testing.T) *script {
	t.Helper()
	s := newChecked(t, 1, replaying)
	s.request(20, 10)
	s.runFor(time.Second)
	return s
}

func newWithWrongNewcomer(t *testing.T, before func(s *script, sound *process)) *script {
	t.Helper()
	s := newReplaying(t)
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

func TestAPeerThatIsLostDuringANewcomersCheckStillKeepsItOut(t *testing.T) {
	for name, lose := range map[string]func(*script, *process){
		"dies":         func(s *script, p *process) { s.crash(p, betweenTurns, false, false) },
		"falls silent": silenceFor4s,
	} {
		play := func(s *script) {
			s.awaitNewCheck()
			s.runFor(50 * time.Millisecond)
			lose(s, s.processes[0])
			wrong := s.wrongAnswers()
			s.expect(wrong == 0, "measured: %d answers were wrong", wrong)
		}
		t.Run(name, func(t *testing.T) { play(newWithWrongNewcomer(t, func(*script, *process) {})) })
		t.Run(name+", and had yet to give any answer", func(t *testing.T) {
			s := newChecked(t, 1, replaying)
			s.newClient(0, 20, 10)
			s.awaitNewCheck()
			s.startWrongNewcomer()
			play(s)
		})
	}
}

func TestAPeerIsAskedAlongWithANewcomer(t *testing.T) {
	s := newReplaying(t)
	s.awaitNewCheck()
	s.runFor(100 * time.Millisecond) // the peer has now replayed its specimen
	s.startWrongNewcomer()
	asked, answered := 0, false
	s.overhear = func(m wire.Message) {
		switch m.(type) {
		case *wire.Check:
			asked++
		case *wire.Checked:
			answered = true
		}
	}
	s.await("an answer", func() bool { return answered })
	s.expect(asked == 2, "measured: %d engines were asked before the first answered", asked)
}

func TestANewcomerDoesNotOutliveAPeerThatDiesInItsCheck(t *testing.T) {
	s := newWithWrongNewcomer(t, func(*script, *process) {})
	s.awaitNewCheck()
	s.runFor(50 * time.Millisecond)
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

func TestAPeerThatIsPausedBeforeItsFirstCheckLetsNoWrongNewcomerIn(t *testing.T) {
	s := newChecked(t, 1, replaying)
	s.newClient(0, 20, 10)
	told := false
	s.overhear = func(m wire.Message) {
		judged, ok := m.(*wire.Judged)
		told = told || ok && judged.Specimen.Exists()
	}
	s.await("a specimen", func() bool { return told })
	s.freezeFor(s.processes[0], betweenTurns, 15*time.Second)
	s.startWrongNewcomer()
	s.expectNoWrongAnswers()
}

func (s *script) awaitNewCheck() {
	asked := false
	s.overhear = func(m wire.Message) {
		check, isCheck := m.(*wire.Check)
		asked = asked || isCheck && !check.Again
	}
	s.await("a check", func() bool { return asked })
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
	s := newReplaying(t)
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

// Its peer computes wrongly, and had nobody to be compared with.
func TestAPeerThatWasDrainedKeepsNoNewcomerOut(t *testing.T) {
	for _, heard := range []bool{true, false} {
		s := newChecked(t, 1, replaying)
		flawed := s.processes[0]
		s.spoil(flawed, 1)
		s.request(20, 10)
		s.runFor(time.Second)
		heal := s.block(flawed, s.gateway())
		s.runFor(3 * time.Second)
		flawed.drain()
		if heard {
			heal()
		}
		s.await("the drain's end", func() bool { return flawed.dead })
		if !heard {
			s.runFor(time.Minute)
		}
		s.runFor(4 * time.Second)
		s.startStage(9, 0, "", false)
		s.runFor(time.Second)
		c := s.newClient(0, 10, 5)
		s.runFor(500 * time.Millisecond)
		s.expect(c.done && c.err == nil && slices.Equal(c.request.Seen, c.want), "a request got %v and error %v, want %v", c.request.Seen, c.err, c.want)
	}
}
