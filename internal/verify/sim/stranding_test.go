package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// The reader's heir is full, and declines at first. That is no reason for the source to give up what it has computed.
func TestTheSourceOfAHolderThatIsCutOffKeepsItsSteps(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := overfull(t, seed)
		victim := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 1+int(seed/2%2) })
		s.after(6*time.Second, s.network.partition(&cut{blocks: func(from, to *process) bool {
			return from.holder != nil && to.holder != nil && (from == victim || to == victim)
		}}))
		s.verdict()
		stranded := s.strandedBeside(victim)
		s.expect(stranded == 0, "seed %d: %d bindings of healthy holders were given up", seed, stranded)
	}
}

// strandedBeside counts the bindings that were given up as cut off, except the victim's.
func (s *script) strandedBeside(victim *process) (stranded int) {
	placed := map[uint64]string{}
	for _, e := range s.record {
		switch {
		case e.Kind == record.Placed:
			placed[e.Binding] = e.Name
		case e.Kind == record.Lost && record.Cause(e.Value) == record.CutOff && placed[e.Binding] != victim.name:
			stranded++
		}
	}
	return stranded
}

// The dead links of one stage get its machine blamed. The other stage there still has prompts to deliver, over links that work.
func TestAHealthyStageOnABlamedMachineKeepsItsSteps(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newSeededScript(t, seed, replicas(2), standbys, func(s *setup) { s.hosts, s.window = 4, 1 })
		victim := s.pick(func(p *process) bool { return p.name == "m/r0/s2" })
		s.pick(func(p *process) bool { return p.name == "m/r1/s2" }).engine.slowness = 5 // so that outputs wait for it
		for i := range 4 {
			s.newClient(time.Duration(i)*50*time.Millisecond, 400, 20)
		}
		s.runFor(400 * time.Millisecond)
		s.after(5*time.Second, s.network.partition(&cut{blocks: func(from, to *process) bool {
			return from.holder != nil && to.holder != nil && (from == victim || to == victim)
		}}))
		s.finish()
		stranded := s.strandedBeside(victim)
		measured(t, "seed %d: %d bindings of healthy holders were given up", seed, stranded)
		s.expect(stranded == 0, "want none")
	}
}

// The reader's dead links get its whole machine blamed, and so its source too. That can still deliver to the reader's heir.
func TestASourceThatIsBlamedWithItsReaderKeepsItsSteps(t *testing.T) {
	for seed := range uint64(6) {
		s := newSeededScript(t, seed, standbys, func(s *setup) { s.stages, s.ownHosts, s.stepDelay = 2, true, 20*time.Millisecond })
		first := s.streaming(20)
		source, reader := s.at(first, 0), s.at(first, 1)
		for range 11 {
			s.streaming(20)
		}
		part := func(p *process) {
			s.after(4*time.Second, s.block(p, reader))
			s.after(4*time.Second, s.block(reader, p))
		}
		for _, p := range s.processes {
			if p.holder != nil && apart(p, reader) {
				part(p)
			}
		}
		s.runFor(time.Duration(seed) * 300 * time.Millisecond)
		part(source)
		s.awaitClients()
		steps := 0
		for _, e := range s.record {
			if e.Kind == record.Stepped && e.Stage == 0 {
				steps += e.Count
			}
		}
		again := steps - len(s.clients)*first.positions()
		measured(t, "seed %d: %d steps ran again", seed, again)
		s.expect(again == 0, "%v was given up", source)
	}
}

func TestAStageThatReachesNoOtherDeliversByItsGateway(t *testing.T) {
	t.Parallel()
	shapes := map[string]func(*setup){"no standbys": func(*setup) {}, "standbys": standbys, "large logs": wideActivations}
	for name, change := range shapes {
		for stage := range 3 {
			s := newScript(t, change, func(s *setup) { s.ownHosts = true })
			victim := s.at(s.streaming(20), stage)
			for i := range 8 {
				s.newClient(time.Duration(i)*50*time.Millisecond, 200, 50)
			}
			s.runFor(200 * time.Millisecond)
			s.after(10*time.Second, s.network.partition(&cut{blocks: func(from, to *process) bool {
				return from.holder != nil && to.holder != nil && (from == victim || to == victim)
			}}))
			redone := s.verdict().RedoneSteps
			s.expect(redone+s.stepsAgain() == 0, "measured: %s, stage %d: %d steps ran again", name, stage, redone)
			for _, c := range s.clients {
				s.expect(c.err == nil && c.longestWait < 5*time.Second, "measured: %s, stage %d: a wait of %v, and then %v", name, stage, c.longestWait, c.err)
			}
		}
	}
}
