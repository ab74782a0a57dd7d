package sim

import (
	"hash/fnv"
	"maps"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/record"
)

// swapGateways stores a deal under which two cells have traded their gateways.
func (s *script) swapGateways(a, b int) {
	next := s.directory.deal
	next.Serial, next.ID, next.Seats = next.Serial+1, next.ID+2, maps.Clone(next.Seats)
	for from, to := range map[int]int{a: b, b: a} {
		for _, p := range s.gatewaysOf(from) {
			seat := fnv.New32a()
			seat.Write([]byte(p.owner.Name()))
			next.Seats[seat.Sum32()] = to - 1
		}
	}
	s.directory.deal, _ = cells.Decode(next.Encode())
}

// moveUnseen has a stream leave its holder of stage 1 after the client's last token, and then resume at a colleague.
// Only its gateway is cut off from that holder, so the resume finds the older state where its cursor says.
func (s *script) moveUnseen(c *client, colleague *process, cutOff []*process) {
	s.t.Helper()
	old, unseen, before := c.stream.gateway, c.stream, c.stream.route[1]
	c.hangUp(time.Minute)
	s.part(old, cutOff)
	s.await("the move", func() bool { return unseen.route[1] != before })
	s.runFor(time.Second) // in which a gateway publishes its scope
	s.expect(!unseen.generation.Ended(), "the stream has ended")
	s.next(record.Stepped, 1)
	old.die(false)
	earlier := s.stepsAgain() // one may have been in flight at the cut
	c.via = colleague
	c.connect()
	s.awaitClients()
	s.expect(c.err == nil && s.stepsAgain() == earlier, "measured: %d steps ran again, and it ended with %v", s.stepsAgain()-earlier, c.err)
}

func ofStage1(stages []*process) []*process {
	return slices.DeleteFunc(stages, func(p *process) bool { return p.info.Stage != 1 })
}

// The gateway cannot publish that it borrows, so only the cursor tells.
func TestAResumeFindsWhatItsLastGatewayBorrowedAfterANewDeal(t *testing.T) {
	s := newCells(t)
	s.swapGateways(1, 3)
	s.runFor(40 * time.Second)
	old, colleague := s.gatewaysOf(1)[0], s.gatewaysOf(1)[1]
	s.directory.ignoresScopeOf = old
	s.part(old, ofStage1(s.stagesOf(1)))
	s.runFor(3 * time.Second)
	c := s.streamingVia(old, 3000)
	lent := []*process{s.at(c, 1)}
	for _, bits := range c.request.Earlier.Holders[2:] {
		lent = append(lent, ofStage1(s.stagesWhere(func(p *process) bool { return uint32(p.links.Instance()) == bits }))...)
	}
	s.moveUnseen(c, colleague, lent)
}

// The cursor is from before that, so only the gateway's record tells.
func TestAResumeFindsItsLastGatewaysFirstMoveToAnotherCell(t *testing.T) {
	s := newCells(t)
	old, colleague := s.gatewaysOf(1)[0], s.gatewaysOf(1)[1]
	s.moveUnseen(s.streamingVia(old, 3000), colleague, ofStage1(s.stagesOf(1)))
}

// Neither the cursor nor the record tells, but the stream's other holders do.
func TestAResumeFindsAMoveToAnotherCellThatItsLastGatewayNeverPublished(t *testing.T) {
	s := newCells(t)
	old, colleague := s.gatewaysOf(1)[0], s.gatewaysOf(1)[1]
	s.directory.ignoresScopeOf = old
	s.moveUnseen(s.streamingVia(old, 3000), colleague, ofStage1(s.stagesOf(1)))
}

func TestAResumeFromAGatewayThatNeverPublishedItsCellListsNoOther(t *testing.T) {
	s := eightCells(t)
	for i := range 16 {
		s.startGateway(i)
	}
	s.runFor(3 * cells.SettleTime)
	old := s.startGateway(16)
	s.directory.ignoresScopeOf = old
	s.await("its readiness", old.admits)
	c := s.streamingVia(old, 300)
	c.via = s.gatewaysOf(old.owner.Cell())[0]
	s.at(c, 1).die(false)
	c.hangUp(time.Minute)
	s.runFor(500 * time.Millisecond)
	old.die(false)
	c.connect()
	most := s.mostListed(2 * time.Second)
	s.expect(most <= 6, "measured: a gateway listed %d stages", most)
	s.finish()
}
