package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/model"
)

func TestStandbyAdoptsStateThatItsHolderComputed(t *testing.T) {
	s := newScript(t, replicas(2), standbys, func(s *setup) { s.stages, s.gateways, s.disks = 1, 2, true })
	c := s.streaming(100)
	s.runFor(300 * time.Millisecond)
	old, lost := s.at(c, 0), c.stream.gateway
	// The holder never gets the last token, so all that it has is of use to a standby.
	s.next(audit.Stepped, 0)
	s.block(lost, old)
	s.awaitTokens(c, 1)
	c.hangUp(time.Hour)
	lost.die(true)
	s.runFor(time.Second)
	// The cursor names the standby as the holder, as it does just before a move.
	slices.Reverse(c.request.Earlier.Holders)
	c.connect()
	adopted := s.next(audit.Copied, 0)
	heir := s.at(c, 0)
	s.expect(adopted.by == old && adopted.From > 100, "%v copies from %d, want %v to go on from what it had computed", adopted.by, adopted.From, old)
	s.runFor(100 * time.Millisecond)
	s.kill(heir)
	s.awaitTokens(c, 2)
	s.expect(s.at(c, 0) == old && s.finish().Completed == 1, "the stream did not end at the standby")
}

func TestStoredStateLoadsIntoItsOwnMemory(t *testing.T) {
	// With no disk, a stage has room for a generation in its engine or in its store, and not in both.
	tight := func(s *setup) {
		s.stages, s.stateBytes, s.keepTurns = 1, 256, time.Minute
		s.memory = wire.Reservation(model.Spec{Stages: 1, StateBytes: s.stateBytes}, 0, 600)
	}
	s := newScript(t, replicas(2), standbys, tight)
	c := s.request(400, 100)
	s.awaitTokens(c, 50)
	s.kill(s.at(c, 0))
	f := s.finish()
	s.expect(f.Completed == 1 && f.RebuiltPositions < 100, "the standby did not take over: %+v", f)
}
