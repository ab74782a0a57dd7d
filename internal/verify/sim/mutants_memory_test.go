package sim

var memoryMutants = []policyMutant{
	{"youngest first", "TestTheYoungestOfAllGatewaysIsPreemptedAtEveryStage", []patch{
		{"stage/holder/victims.go", "a.compare(b.seniority)", "b.compare(a.seniority)"},
	}},
	{"one age for all gateways", "TestTheYoungestOfAllGatewaysIsPreemptedAtEveryStage", []patch{
		{"gateway/steer/steer.go", "ClockStart: config.ClockStart, ", ""},
	}},
	{"preemption at every stage", "TestTheYoungestOfAllGatewaysIsPreemptedAtEveryStage", []patch{
		{"gateway/steer/preemption.go", "g.MemoryIsWanted()", "false"},
	}},
	{"the oldest is spared", "TestPreemptedStreamsGoOnBesideTheOldest", []patch{
		{"stage/holder/victims.go", "totalBytes(line[1:]) >= s.bytes", "false"},
	}},
	{"the oldest yields", "TestTheOldestYieldsToAStreamThatCannotFitBesideIt", []patch{
		{"stage/holder/victims.go", "totalBytes(line[1:]) >= s.bytes", "true"},
	}},
	{"move to a standby with room", "TestALongStreamThatLacksMemoryMovesToItsStandby", []patch{
		{"gateway/steer/preemption.go", "!placement.HasRoom(p.holder, 0)", "false"},
	}},
	{"a drain beside a full peer", "TestADrainDoesNotWaitLongForAFullPeer", []patch{
		{"gateway/steer/preemption.go", "!p.holder.Leaving ||", "true ||"},
	}},
	{"overdue streams", "TestPreemptedStreamsGoOnBesideTheOldest", []patch{
		{"stage/holder/victims.go", "return o.use == served && s.waited", "return false && s.waited"},
	}},
	{"back of the line", "TestOverfilledFleetsKeepThePromise", []patch{
		{"gateway/owner/preemption.go", "o.config.ClockStart+g.progressAt", "g.born"},
	}},
	{"tokens repay a rebuild", "TestStreamsWithSlowRebuildsDoNotCrawl", []patch{
		{"stage/holder/service.go", "max(h.rebuildTime(b), s.prefill)", "h.rebuildTime(b)"},
	}},
	{"move to room", "TestAStreamThatLacksMemoryMovesToANewPeer", []patch{
		{"gateway/steer/preemption.go", "p.current.LacksRoom()", "false"},
	}},
	{"victims with no token", "TestAFrozenGatewayKeepsNoMemoryFromAnOlderStream", []patch{
		{"stage/holder/preemption.go", "case h.failsToLeave(b, now):", "case false:"},
	}},
	{"a victim's state is saved", "TestLongAnswersThatOutgrowAStageWaitUnderFiveSeconds", []patch{
		{"stage/holder/cache.go", "h.saveVictim(b, m.Keys, now)", ""},
	}},
	{"a victim's answer is reused", "TestLongAnswersThatOutgrowAStageWaitUnderFiveSeconds", []patch{
		{"stage/holder/stored.go", "if m.Returns {", "if false {"},
	}},
	{"memory for a victim's last step", "TestAVictimsLastStepPreemptsNobody", []patch{
		{"stage/holder/pause.go", "if !b.service.paused ||", "if true ||"},
	}},
	{"a victim returns to its state", "TestLongAnswersThatOutgrowAStageWaitUnderFiveSeconds", []patch{
		{"gateway/steer/admission.go", "s.findLeft(&request, g)", ""},
	}},
	{"a copy leaves the line for memory", "TestAHandoverOfAStreamThatWaitsForMemoryLeaksNone", []patch{
		{"stage/holder/preemption.go", " || b.role != wire.Current:", ":"},
	}},
	{"a victim's standbys stay", "TestALossJustAfterAPreemptionCostsNoRebuild", []patch{
		{"gateway/owner/generation.go", "leaves.Preempted && b.role == wire.Copying", "false"},
	}},
	{"a standby follows its own save", "TestALossJustAfterAPreemptionCostsNoRebuild", []patch{
		{"stage/holder/stored.go", " && !h.followSave(b, c)", ""},
	}},
	{"a prefill is preempted halfway", "TestAPreemptedStreamDoesNotWaitForALongPrefill", []patch{
		{"stage/holder/service.go", "since, cost = s.gainingAt,", "since, cost = s.streamingAt,"},
	}},
	{"a saved prefill is no cached prefix", "TestAPreemptedStreamDoesNotWaitForALongPrefill", []patch{
		{"gateway/owner/preemption.go", " && g.left.passed == 0", ""},
	}},
	{"a preempted heir keeps its standby", "TestAnHeirThatIsPreemptedBeforeItHasLoadedKeepsItsState", []patch{
		{"stage/holder/cache.go", "wire.Copying || m.Preempted", "wire.Copying"},
	}},
	{"a wait goes on at an heir", "TestAnHeirWithNoRoomKeepsItsStateAndItsPlace", []patch{
		{"stage/holder/bind.go", "b.service.waitedBefore = m.Waited", ""},
	}},
	{"in line at every stage", "TestOverfilledFleetsKeepThePromise", []patch{
		{"stage/holder/preemption.go", "if b.turn == turnIdle {", "if false {"},
	}},
	{"no step until all stages are back", "TestGenerationsThatDoNotFitKeepThePromise", []patch{
		{"gateway/owner/preemption.go", "if g.in.Cursor >= g.left.passed {", "if true {"},
	}},
	{"small streams stop passing a large one", "TestSmallRequestsDoNotKeepPassingALargeOne", []patch{
		{"stage/holder/preemption.go", "m.overdue == nil &&", "false &&"},
	}},
	{"a wait outlasts a preemption", "TestAStreamThatIsPreemptedWhileItWaitsToReturnWaitsNoLonger", []patch{
		{"stage/holder/service.go", " + b.service.waitedBefore", ""},
	}},
	{"rebuilds are offered again", "TestLongerRebuildsDoNotStarveAShortOne", []patch{
		{"stage/holder/preemption.go", "h.reofferRebuilds(now)", ""},
	}},
	{"a resume finds a victim's state", "TestAResumeTakesOverAVictimsNextLaunch", []patch{
		{"stage/holder/reuse.go", "b.isSpentVictim(b.knownTo(m))", "false"},
	}},
	{"a resume behind a victim learns its names", "TestAResumeFindsTheStateThatWasSavedAfterItsCut", []patch{
		{"stage/holder/savednames.go", "if len(saved.keys) == 0 ||", "if true ||"},
	}},
	{"no memory for a silent gateway", "TestASilentGatewaysVictimTakesNoMemory", []patch{
		{"stage/holder/preemption.go", "!b.returnsInVain(now)", "true"},
	}},
	{"a departed maker's victims are saved", "TestAStreamIsSavedThoughItsFirstHolderHasLongGone", []patch{
		{"stage/holder/victimsaves.go", "if c.Key().IsPrivate()", "if false"},
	}},
	{"stalled occupants", "TestAPromptThatIsHeldUpElsewhereGivesItsMemoryUp", []patch{
		{"stage/holder/victims.go", "case o.use >= stalled", "case o.use == leaving"},
	}},
}
