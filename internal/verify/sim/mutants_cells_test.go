package sim

var cellsMutants = []policyMutant{
	{"foreign holders are released", "TestCellBorrowsAStageUntilItHasItsOwnAgain", []patch{
		{"gateway/steer/scope.go", "now-l.unusedSince > foreignTime", "false"},
	}},
	{"foreign holders in use are kept", "TestStreamsKeepTheirHoldersWhenCellsAreDealtAgain", []patch{
		{"gateway/steer/scope.go", " || l.peer.Bound()", ""},
	}},
	{"the first gateways expect more", "TestNoGatewayOfAColdStartListsMoreThanItsCell", []patch{
		{"gateway/steer/scope.go", " && !c.Gathering(now)", ""},
	}},
	{"a gateway waits for the deal", "TestNoGatewayOfAColdStartListsMoreThanItsCell", []patch{
		{"gateway/steer/scope.go", "!c.awaitsDeal && (", "("},
	}},
	{"no cell, no borrowing", "TestAGatewayThatWaitsForItsNameListsNothing", []patch{
		{"gateway/steer/scope.go", "c.self != nil && !c.awaitsDeal {", "true {"},
	}},
	{"a cursor names its owner's cell", "TestResumesAfterARestartOfEverythingDialNoOtherCell", []patch{
		{"gateway/cells/layout.go", "case inCursor.Cell <= 0:", "case true:"},
	}},
	{"empty cells lend nothing", "TestAStageThatComesBackEverywhereIsNotListedByEveryGateway", []patch{
		{"gateway/steer/scope.go", "% c.Count(); c.Has(cell, stage) {", "% c.Count(); true {"},
	}},
	{"a fleet forms first", "TestGatewaysThatComeBeforeTheirStagesDialLittleMoreThanACell", []patch{
		{"gateway/cells/dealing.go", "return mayDivide &&", "return false && mayDivide &&"},
	}},
	{"a trickle is no growth", "TestStagesThatTrickleInAreUsedAtOnce", []patch{
		{"gateway/cells/dealing.go", "maxUnsettled/time.Duration(max(2*l.size.Stages, len(l.members)))", "maxUnsettled"},
	}},
	{"few cells are visited", "TestTheFirstGatewayToReturnDoesNotDialEveryResumesCell", []patch{
		{"gateway/steer/visits.go", "maxVisited = 2", "maxVisited = 8"},
	}},
	{"the previous deal is kept", "TestResumesDialNoOtherCellAfterANewDealThatMovesNoStage", []patch{
		{"gateway/steer/visits.go", "cell < c.Count() && !known", "cell < c.Count() && (!known || len(former) > 0)"},
	}},
	{"visitors' holders are not asked", "TestAResumeFromHomeAsksNoHolderThatIsListedForAnother", []patch{
		{"gateway/steer/questions.go", "return q.ground.has(l)", "return true"},
	}},
	{"a deal's strays are listed alone", "TestResumesAfterANewDealListOnlyTheHoldersThatTheyName", []patch{
		{"gateway/steer/visits.go", "case last != nil && reach", "case false && reach"},
	}},
	{"a forming fleet takes no request", "TestWaitingLoadDoesNotLandOnAFleetsFirstStages", []patch{
		{"gateway/steer/admission.go", "a.accepted == 0 && s.AwaitsDeal()", "false"},
	}},
	{"a dead fleet takes no resume", "TestResumesAfterARestartOfEverythingDoNotLandOnTheFirstStages", []patch{
		{"gateway/steer/visits.go", "where.Generation != 0 && s.hasNoStageYet()", "false"},
	}},
	{"a cursor says what was borrowed", "TestAResumeFindsWhatItsLastGatewayBorrowedAfterANewDeal", []patch{
		{"gateway/steer/scope.go", "if slices.Max(c.borrowed) > 0 {", "if false {"},
	}},
	{"a record says what is borrowed", "TestAResumeFindsItsLastGatewaysFirstMoveToAnotherCell", []patch{
		{"gateway/steer/visits.go", "return max(where.Scope.Reach, last.Info.Reach)", "return where.Scope.Reach"},
		{"gateway/steer/search.go", "s.followReach(pending, m.Reach, now)", ""},
	}},
	{"holders say what was borrowed", "TestAResumeFindsAMoveToAnotherCellThatItsLastGatewayNeverPublished", []patch{
		{"gateway/steer/search.go", "s.followReach(pending, m.Reach, now)", ""},
	}},
	{"a first deal has no former stages", "TestAResumeJustAfterAColdStartListsNoOtherCell", []patch{
		{"gateway/cells/previous.go", "gateway.Info.FirstDeal ||", ""},
	}},
	{"a cursor stands in for a record", "TestAResumeFromAGatewayThatNeverPublishedItsCellListsNoOther", []patch{
		{"gateway/cells/layout.go", "p.Info.Scope = inCursor", ""},
	}},
	{"a lost deal is put back", "TestTheDealOutlastsTheDirectory", []patch{
		{"gateway/steer/deal.go", "stored.Serial < own.Serial", "false"},
	}},
	{"a crowd is seated at once", "TestACrowdOfGatewaysChangesAJuryOnce", []patch{
		{"jury/selection.go", "now-c.lastAt <= crowdGap", "false"},
	}},
	{"no seat for a guest", "TestAGuestIsSeatedOnlyOnceItHasAName", []patch{
		{"jury/selection.go", " || !c.maySit(juror)", ""},
	}},
	{"borrowing", "TestCellBorrowsAStageUntilItHasItsOwnAgain", []patch{
		{"gateway/steer/scope.go", "= c.nextLender(stage)", "= 0"},
	}},
	{"takeover of a silent cell", "TestCellThatLosesItsGatewaysIsTakenOver", []patch{
		{"gateway/steer/scope.go", " && !s.Relay.Lost(p.Record.Instance)", ""},
	}},
	{"visits to other cells", "TestResumeFindsItsStateThoughThatCellsGatewaysDeclineIt", []patch{
		{"gateway/steer/scope.go", "return visited || !c", "return visited && false || !c"},
	}},
	{"a wide search after another deal", "TestResumeFindsMovedStateThoughGatewaysDisagreeOnCells", []patch{
		{"gateway/steer/search.go", "s.widenVisit(g, now)", ""},
	}},
	{"relays to a prefix", "TestTurnGoesToTheCellThatHasItsPrefix", []patch{
		{"gateway/relay/choose.go", "c.Cached > warmest.Cached", "false"},
	}},
	{"a popular prefix draws few", "TestPopularPrefixDoesNotDrawOtherCellsTraffic", []patch{
		{"gateway/placement/prefixes.go", " || entry.claims > maxClaims", ""},
	}},
	{"relays of resumes", "TestResumeGoesToTheCellThatHasItsState", []patch{
		{"gateway/relay/choose.go", "resumeTries = 3", "resumeTries = 0"},
	}},
	{"suspects stay in their cell", "TestRetriesOfABadRequestHarmNoOtherCell", []patch{
		{"gateway/relay/choose.go", "if c.Suspect {", "if false {"},
	}},
	{"room to spare", "TestFloodOverflowsOnlyIntoRoomToSpare", []patch{
		{"gateway/steer/bids.go", "overflowLeeway = -0.2", "overflowLeeway = 1"},
	}},
	{"overflow reserves its limit", "TestAFloodLeavesAnotherCellMemoryForItsOwn", []patch{
		{"gateway/steer/admission.go", "request.Expected, request.Growth = positions, 0", ""},
	}},
	{"no wait for a slow cell", "TestSlowCellDoesNotDelayTheOthersRequests", []patch{
		{"gateway/relay/backs.go", "b.delay <= bidTime && ", ""},
	}},
	{"no wait for a killed gateway", "TestAResumeDoesNotWaitForGatewaysThatRefuseItsDials", []patch{
		{"gateway/relay/backs.go", "b.link.Unreachable(), ", ""},
	}},
	{"results wait for a frozen front", "TestRelayedStreamGoesOnAfterItsFrontsPause", []patch{
		{"stage/holder/transcripts.go", "until: now + wire.ResultsTime}", "until: now + lingerTime}"},
	}},
	{"routes at once after a pause", "TestStreamsGoOnSoonAfterTheirGatewayWakes", []patch{
		{"gateway/steer/steer.go", "s.tendUnrouted(now)", ""},
	}},
	{"a replica warms up once", "TestStreamsComeHomeSoonAfterAStagesRestart", []patch{
		{"gateway/placement/fleet.go", "r.shareWarmUp()", ""},
	}},
	{"a retry looks into a lost cell", "TestARetryLooksIntoACellThatHasLostItsGateways", []patch{
		{"gateway/relay/retries.go", "r.cell.VisitOrphans(now)", ""},
	}},
	{"handshakes may queue", "TestAHolderIsNotGivenUpWhileHandshakesStillArrive", []patch{
		{"gateway/health/waits.go", " || d.mayAwaitGateway(h, now)", ""},
	}},
	{"a late gateway borrows nothing", "TestLateGatewaysStayInTheirCells", []patch{
		{"gateway/steer/scope.go", "late := s.isLate(now)", "late := false"},
	}},
	{"an unanswered relay may have started", "TestARelayedRequestWhoseAcceptanceIsLostRunsOnce", []patch{
		{"gateway/relay/choose.go", "s.request.Earlier = s.back.trail", ""},
	}},
	{"a second machine", "TestACellBorrowsAStageThatItHasOnOneMachine", []patch{
		{"gateway/steer/scope.go", "if c.narrow[stage] {", "if false {"},
	}},
	{"a retry looks for the first try", "TestTriesWithOneTicketRunEachStepOnce", []patch{
		{"gateway/relay/choose.go", ", looking: request.Retried", ""},
	}},
	{"a silent front", "TestRelayedGenerationEndsWithItsFront", []patch{
		{"gateway/relay/fronts.go", "frontSilence = 1800", "frontSilence = 2100"},
	}},
}
