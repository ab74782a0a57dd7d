package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/cells"
)

// eightCells has stages for eight cells, each with six of them, and no gateway yet.
func eightCells(t *testing.T, change ...func(*setup)) *script {
	t.Helper()
	t.Parallel()
	divided := func(s *setup) {
		s.stages, s.replicas, s.gateways, s.cellSize = 2, 24, 0, cells.Size{Stages: 6, Peers: 3, Gateways: 2}
	}
	return newScript(t, append([]func(*setup){divided}, change...)...)
}

func (s *script) expectOneDeal() {
	s.t.Helper()
	for _, p := range s.liveGateways() {
		s.expect(p.owner.Dealt().Equal(s.directory.deal) && p.owner.Stats().Cells == 8, "measured: %v has %+v", p, p.owner.Dealt())
	}
}

func TestNoGatewayOfAColdStartListsMoreThanItsCell(t *testing.T) {
	s := eightCells(t)
	most := 0
	for i := range 16 {
		s.startGateway(i)
		most = max(most, s.mostListed(600*time.Millisecond))
	}
	most = max(most, s.mostListed(2*cells.SettleTime))
	s.expect(most == 6, "measured: a gateway listed %d stages", most)
	s.expectOneDeal()
}

func TestAGatewayThatWaitsForItsNameListsNothing(t *testing.T) {
	s := eightCells(t)
	for i := range 16 {
		s.startGateway(i)
	}
	s.runFor(2 * cells.SettleTime)
	waiting := s.startGateway(0)
	s.runFor(2 * time.Second)
	s.expect(len(waiting.owner.Peers()) == 0, "measured: it lists %d stages", len(waiting.owner.Peers()))
	s.liveGateways()[0].die(false)
	s.await("its name", waiting.hasItsName)
	s.expect(s.mostListed(time.Second) == 6 && len(waiting.owner.Peers()) == 6, "measured: it lists %d stages", len(waiting.owner.Peers()))
}

func TestAFewGatewaysComeToUseAllStages(t *testing.T) {
	s := eightCells(t)
	gateway := s.startGateway(0)
	s.runFor(cells.SettleTime + time.Second)
	s.expect(len(gateway.owner.Peers()) == 48 && gateway.owner.Cell() == 0, "it lists %d stages", len(gateway.owner.Peers()))
}

func TestTheDealOutlastsTheDirectory(t *testing.T) {
	for name, fault := range map[string]func(*script){
		"a wipe": func(s *script) { s.directory.wipe() },
		"a gateway restarts in an outage": func(s *script) {
			s.directory.outage()
			s.liveGateways()[3].die(false)
			s.startGateway(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := eightCells(t)
			for i := range 16 {
				s.startGateway(i)
			}
			s.runFor(2 * cells.SettleTime)
			s.shuffleCells() // so that no gateway could work it out
			s.runFor(2 * cells.SettleTime)
			before := s.gateway().owner.Deal()
			fault(s)
			s.runFor(2 * cells.SettleTime)
			s.expectOneDeal()
			s.expect(!slices.ContainsFunc(s.liveGateways(), func(p *process) bool { return p.owner.Deal() != before }), "measured: the cells have changed")
		})
	}
}

func TestAGatewayWithNoDirectoryDividesAFleetAlone(t *testing.T) {
	s := eightCells(t)
	gateway := s.startGateway(0)
	s.directory.hidesDealsFrom = gateway
	s.await("its name", gateway.hasItsName)
	s.runFor(100 * time.Millisecond)
	s.directory.outage()
	s.directory.hidesDealsFrom = nil
	s.runFor(time.Second)
	s.expect(len(gateway.owner.Peers()) == 6, "measured: it lists %d stages", len(gateway.owner.Peers()))
}

// No new gateway has ever seen a cursor's owner, or its holders.
func TestResumesAfterARestartOfEverythingDialNoOtherCell(t *testing.T) {
	s := eightCells(t)
	for i := range 16 {
		s.startGateway(i)
	}
	s.runFor(3 * cells.SettleTime)
	for _, gateway := range s.liveGateways() {
		s.streamingVia(gateway, 300).hangUp(5 * time.Second)
	}
	for _, p := range slices.Clone(s.processes) {
		p.die(false)
	}
	s.runFor(2500 * time.Millisecond)
	for i := range 24 {
		s.join(i)
	}
	for i := range 16 {
		s.clients[(i+5)%16].via = s.startGateway(i)
	}
	most := s.mostListed(3 * time.Second)
	for _, c := range s.clients {
		c.connect()
	}
	most = max(most, s.mostListed(3*time.Second))
	s.expect(most <= 12, "measured: a gateway listed %d stages", most) // it may borrow until its own are back
	s.finish()
	s.expect(!slices.ContainsFunc(s.clients, func(c *client) bool { return c.err != nil }), "a stream has failed")
}

func TestStagesThatAllComeBackAtOnceAreNotListedByEveryGateway(t *testing.T) {
	s := eightCells(t)
	for i := range 16 {
		s.startGateway(i)
	}
	s.runFor(2 * cells.SettleTime)
	for _, p := range s.stagesWhere(anyStage) {
		p.die(false)
	}
	s.runFor(4 * time.Second)
	for i := range 24 {
		s.join(i)
	}
	most := s.mostListed(6 * time.Second)
	s.expect(most <= 12, "measured: a gateway listed %d stages", most)
}

func TestGatewaysThatComeBeforeTheirStagesDialLittleMoreThanACell(t *testing.T) {
	t.Parallel()
	s := newScript(t, func(s *setup) {
		s.stages, s.replicas, s.gateways, s.cellSize = 2, 0, 0, cells.Size{Stages: 6, Peers: 3, Gateways: 2}
	})
	for i := range 16 {
		s.startGateway(i)
	}
	for replica := range 24 {
		s.runFor(100 * time.Millisecond)
		s.join(replica)
	}
	most := s.mostListed(2 * time.Second)
	s.expect(most <= 12, "measured: a gateway listed %d stages", most)
	s.expect(!slices.ContainsFunc(s.liveGateways(), func(p *process) bool { return !p.admits() }), "a gateway is not ready")
	s.runFor(2 * cells.SettleTime)
	s.expectOneDeal()
}

// restartEverything kills all processes under a stream at each gateway. The stages come back, and no gateway yet.
func (s *script) restartEverything() {
	for i := range 16 {
		s.startGateway(i)
	}
	s.runFor(3 * cells.SettleTime)
	for _, gateway := range s.liveGateways() {
		s.streamingVia(gateway, 300).hangUp(time.Minute)
	}
	for _, p := range slices.Clone(s.processes) {
		p.die(false)
	}
	s.runFor(2500 * time.Millisecond)
	for i := range 24 {
		s.join(i)
	}
}

func TestTheFirstGatewayToReturnDoesNotDialEveryResumesCell(t *testing.T) {
	s := eightCells(t)
	s.restartEverything()
	first := s.startGateway(0)
	s.await("its readiness", first.admits)
	for _, c := range s.clients {
		c.via = first
		c.connect()
	}
	most := s.mostListed(time.Second)
	s.expect(most <= 3*6, "measured: it listed %d stages", most)
	for i := range 15 {
		s.startGateway(i + 1)
	}
	s.verdict()
	s.expect(!slices.ContainsFunc(s.clients, func(c *client) bool { return c.err != nil }), "a stream has failed")
}

// Gateways that return under each other's names are dealt anew.
func TestResumesDialNoOtherCellAfterANewDealThatMovesNoStage(t *testing.T) {
	s := eightCells(t)
	s.restartEverything()
	for i := range 16 {
		s.clients[i].via = s.startGateway(i)
	}
	s.runFor(2 * time.Second)
	next := s.directory.deal
	next.Serial, next.ID = next.Serial+1, next.ID+2
	s.directory.deal, _ = cells.Decode(next.Encode())
	s.runFor(time.Second)
	for _, c := range s.clients {
		c.connect()
	}
	most := s.mostListed(3 * time.Second)
	s.expect(most <= 12, "measured: a gateway listed %d stages", most)
	s.finish()
	s.expect(!slices.ContainsFunc(s.clients, func(c *client) bool { return c.err != nil }), "a stream has failed")
}

func TestAResumeFromHomeAsksNoHolderThatIsListedForAnother(t *testing.T) {
	s := newCells(t)
	gateway := s.gatewaysOf(3)[0]
	far, near := s.streamingVia(s.gatewaysOf(1)[0], 300), s.streamingVia(s.gatewaysOf(3)[1], 300)
	for _, p := range s.gatewaysOf(1) {
		p.owner.Relay.SetDraining(true)
	}
	far.via, near.via = gateway, gateway
	far.resume()
	s.awaitTokens(far, 5)
	s.expect(len(gateway.owner.Peers()) == 12, "it lists %d stages", len(gateway.owner.Peers()))
	questions := s.countQuestions()
	near.resume()
	s.finishSmoothly()
	s.expect(*questions == 6, "measured: %d holders were asked", *questions)
}

func TestStagesThatTrickleInAreUsedAtOnce(t *testing.T) {
	t.Parallel()
	s := newScript(t, func(s *setup) { s.stages, s.replicas, s.gateways = 2, 0, 6 })
	for replica := range 10 {
		s.join(replica)
		s.runFor(700 * time.Millisecond)
		s.expect(len(s.gateway().owner.Peers()) == 2*(replica+1), "measured: it lists %d of %d stages", len(s.gateway().owner.Peers()), 2*(replica+1))
	}
}

func TestWaitingLoadDoesNotLandOnAFleetsFirstStages(t *testing.T) {
	t.Parallel()
	s := newScript(t, func(s *setup) {
		s.stages, s.replicas, s.gateways, s.cellSize = 2, 2, 4, cells.Size{Stages: 6, Peers: 3, Gateways: 2}
	})
	for replica := 2; replica < 6; replica++ {
		s.join(replica)
		s.runFor(300 * time.Millisecond)
		s.expect(!slices.ContainsFunc(s.liveGateways(), (*process).admits), "measured: a gateway takes requests at replica %d", replica)
	}
	s.runFor(2 * time.Second)
	s.expect(s.gateway().admits() && s.gateway().owner.Stats().Cells == 2, "the fleet has not come to serve in two cells")
}

// The deal before a cold start's first has every stage in one cell, but no gateway has worked under it.
func TestAResumeJustAfterAColdStartListsNoOtherCell(t *testing.T) {
	s := eightCells(t)
	for i := range 16 {
		s.startGateway(i)
	}
	old := s.gateway()
	s.await("its readiness", func() bool { return old.admits() && len(s.gatewaysOf(old.owner.Cell())) > 1 })
	c := s.streamingVia(old, 300)
	s.at(c, 1).die(false)
	c.hangUp(time.Minute)
	s.runFor(500 * time.Millisecond)
	cell := old.owner.Cell()
	old.die(false)
	c.via = s.gatewaysOf(cell)[0]
	c.connect()
	most := s.mostListed(2 * time.Second)
	s.expect(most <= 6, "measured: a gateway listed %d stages", most)
	s.finish()
}

// Each stream has its holders in several of the new cells.
func TestResumesAfterANewDealListOnlyTheHoldersThatTheyName(t *testing.T) {
	s := eightCells(t, func(s *setup) { s.cost = 100 * time.Microsecond })
	for i := range 16 {
		s.startGateway(i)
	}
	s.runFor(3 * cells.SettleTime)
	for _, gateway := range s.liveGateways() {
		s.streamingVia(gateway, 2500)
	}
	s.shuffleCells()
	s.runFor(40 * time.Second)
	before := s.mostListed(100 * time.Millisecond)
	questions := s.countQuestions()
	for _, c := range s.clients {
		c.resume()
	}
	most := s.mostListed(time.Second)
	s.expect(most <= before+4, "measured: a gateway listed %d stages, and %d before", most, before)
	s.expect(*questions <= (6+2)*len(s.clients), "measured: %d holders were asked about %d resumes", *questions, len(s.clients))
	s.finishSmoothly()
}

// The directory still lists the dead stages when the first resumes come, and the new ones get their names one by one.
func TestResumesAfterARestartOfEverythingDoNotLandOnTheFirstStages(t *testing.T) {
	s := eightCells(t, func(s *setup) { s.lease = 4 * time.Second })
	for i := range 16 {
		s.startGateway(i)
	}
	s.runFor(3 * cells.SettleTime)
	for _, gateway := range s.liveGateways() {
		s.streamingVia(gateway, 300).hangUp(time.Minute)
	}
	for _, p := range slices.Clone(s.processes) {
		p.die(false)
	}
	for i := range 16 {
		s.clients[i].via = s.startGateway(16 + i)
	}
	s.runFor(2 * time.Second)
	for _, c := range s.clients {
		c.refusals = -int(30 * time.Second / refusalPause) // a proxy's patience
		c.connect()
	}
	s.runFor(3 * time.Second)
	for replica := range 24 {
		s.expect(!slices.ContainsFunc(s.processes, ownsWork), "measured: a gateway has taken a resume with %d replicas of 24", replica)
		s.join(replica)
		s.runFor(50 * time.Millisecond)
	}
	s.verdict()
	s.expect(!slices.ContainsFunc(s.clients, func(c *client) bool { return c.err != nil }), "a stream has failed")
}

// Every gateway borrows the first process of that stage to come back, and must not list the cells on the way to it.
func TestAStageThatComesBackEverywhereIsNotListedByEveryGateway(t *testing.T) {
	s := eightCells(t)
	for i := range 16 {
		s.startGateway(i)
	}
	s.runFor(2 * cells.SettleTime)
	lost := s.stagesWhere(func(p *process) bool { return p.info.Stage == 1 })
	for _, p := range lost {
		p.die(false)
	}
	s.runFor(4 * time.Second)
	s.restart(lost[7])
	s.runFor(500 * time.Millisecond)
	for _, p := range slices.Delete(lost, 7, 8) {
		s.restart(p)
	}
	most := s.mostListed(time.Second)
	s.expect(most < 24, "measured: a gateway listed %d stages", most)
}
