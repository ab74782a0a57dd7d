package sim

var copiesMutants = []policyMutant{
	{"turns go to their standbys", "TestTheNextTurnGoesToTheStandbysOfLostHolders", []patch{
		{"gateway/steer/warm.go", "range prefix.Copies", "range prefix.Copies[:0]"},
	}},
	{"new copies of idle turns", "TestAConversationOutlastsOneLossAfterAnotherBetweenItsTurns", []patch{
		{"gateway/steer/events.go", "s.protectTurns(l, m, now)", ""},
	}},
	{"a halt waits for copies", "TestAStandbyWhoseDrainTimesOutWaitsForAnOrderToTakeOver", []patch{
		{"stage/holder/halt.go", "b.owner != nil && !b.flush.done", "b.owner != nil && !b.flush.done && b.role == wire.Current"},
	}},
	{"a resume is no prompt", "TestAResumeThatLeavesASlowHolderIsNotRebuilt", []patch{
		{"gateway/steer/moves.go", "sooner := inPrompt(p.g)", "sooner := p.g.Fresh()"},
	}},
	{"copies in spare time", "TestLargeStateIsCopiedInSpareTimeAndPromptsDoNotWaitForThat", []patch{
		{"gateway/placement/standby.go", "leisure/8", "0*leisure"},
	}},
	{"prompts beside copies", "TestLargeStateIsCopiedInSpareTimeAndPromptsDoNotWaitForThat", []patch{
		{"stage/schedule/order.go", "promptsPerCopy = 2", "promptsPerCopy = 0"},
	}},
	{"dear copies stay off disks", "TestLargeStateThatFitsNoEngineIsNotCopiedToADisk", []patch{
		{"gateway/placement/standby.go", "length > f.allowance(h, 0)", "true"},
	}},
	{"heirs import before turns", "TestAFailoverDoesNotWaitForTheImportOfATurn", []patch{
		{"stage/schedule/order.go", "due += maxPassedOver", ""},
	}},
	{"catching up before imports", "TestAFailoverDoesNotWaitForTheImportOfATurn", []patch{
		{"stage/schedule/schedule.go", " && !s.catchUpIsNext()", ""},
	}},
	{"engine time for prompts", "TestSlowCopiesLeaveTimeForPrompts", []patch{
		{"base/pace/rate.go", "max(paidAt, now+least)", "paidAt"},
		{"stage/schedule/order.go", "promptsPerCopy = 2", "promptsPerCopy = 0"},
	}},
	{"placement across machines", "TestStandbysSurviveTheirHoldersMachine", []patch{
		{"gateway/placement/spares.go", "f.machines && holders[0].Together(others[0])", "false"},
		{"gateway/placement/spares.go", "f.machines && h.Together(need.Away) {", "false {"},
		{"gateway/placement/rank.go", "s.Risk >= sameMachine, s.Risk >= sameZone, ", ""},
		{"gateway/placement/spares.go", " || f.machines && h.Together(need.Away):", ":"},
	}},
	{"standbys", "TestStandbysSurviveTheirHoldersMachine", []patch{
		{"gateway/placement/standby.go", "s == ByBudget && length > allowance", "false"},
	}},
	{"standbys on slow peers", "TestALongStreamGetsAStandbyThoughItsOnlyPeerIsSlow", []patch{
		{"gateway/placement/spares.go", "v == health.Slow && n.EvenSlow", "false"},
	}},
	{"copy rate", "TestCopiesLeaveTheCableToTokens", []patch{
		{"base/pace/rate.go", "{ return r.freeAt[lane] }", "{ return 0 }"},
	}},
	{"delay feedback", "TestPacedCopiesKeepACablesQueueShort", []patch{
		{"base/pace/rate.go", "r.late++", ""},
	}},
	{"flight", "TestFailingMachineIsLeftWithoutCopying", []patch{
		{"gateway/steer/reconcile.go", "!p.holder.Leaving && s.needsNoCopy(p)", "false"},
	}},
	{"longest rebuild first", "TestSurvivorsShareALargeLoss", []patch{
		{"stage/schedule/schedule.go", "return clock.Never/4 + v.WorkSince - own", "return own"},
		{"stage/schedule/schedule.go", "return clock.Never/2 + v.WorkSince - own", "return own"},
	}},
	{"raced rebuilds", "TestSurvivorsShareALargeLoss", []patch{
		{"gateway/steer/reconcile.go", "case p.awaitsRebuild() &&", "case false &&"},
	}},
	{"repairs first", "TestNoStandbyIsMadeAtAHolderThatRebuilds", []patch{
		{"gateway/steer/copies.go", "!mayWait || !s.fleet.CopySlowsRebuilds(p.holder, to, p.now)", "true"},
	}},
	{"order of copies", "TestLongestRebuildIsCopiedFirst", []patch{
		{"stage/schedule/transfers.go", "uint8(bits.Len32(uint32(v.Behind)))", "0"},
	}},
	{"no wait for a slow holder's exports", "TestNoStreamStopsToWaitForASlowHoldersExports", []patch{
		{"gateway/steer/reconcile.go", "s.awaitHeir(p)", "s.drain(p)"},
	}},
	{"no wait for a slow holder's log", "TestNoStreamStopsWhileItsHeirReadsFromASlowStage", []patch{
		{"gateway/steer/moves.go", "h.IsLeftForSlowness(p.now) && !replaced", "h == nil && !replaced"},
	}},
	{"homecoming", "TestBentRoutesComeHomeOnABusyFleet", []patch{
		{"gateway/steer/moves.go", "!s.shouldGoHome(p, home)", "true"},
	}},
	{"swap of roles", "TestALostHeirCostsADrainNoCopy", []patch{
		{"gateway/owner/copies.go", "!old.keepsState()", "true"},
	}},
	{"drains wait for copies", "TestALostHeirCostsADrainNoCopy", []patch{
		{"gateway/steer/copies.go", " || s.holdsDrain(p, b)", ""},
	}},
	{"copies outlast their links", "TestAStandbyThatIsCutOffFromItsHolderIsKeptUntilItIsReplaced", []patch{
		{"gateway/steer/copies.go", "case s.holdsBackLog(p, b) ||", "case s.fallsBehind(p, h) ||"},
	}},
	{"return to a kept copy", "TestAStreamGoesBackToAHolderWhoseLongExportHasEnded", []patch{
		{"gateway/steer/rebuilds.go", "ahead := b.Kept()", "ahead := false"},
	}},
	{"loaded copies stay on the disk", "TestImportErrorsOfALoadedStandbyCostNoRebuild", []patch{
		{"stage/holder/reimport.go", "return costsNothing || diskKeepsUp", "return diskKeepsUp && false"},
	}},
	{"loaded copies stay in idle memory", "TestAnImportErrorWithNoDiskCostsNoRebuild", []patch{
		{"stage/holder/reimport.go", "h.free() > 0", "false"},
	}},
	{"no second copy in memory", "TestWithNoDiskNoSecondCopyKeepsOutARequestOrItsStandby", []patch{
		{"gateway/steer/copies.go", "long && !h.Report.Diskless", "long"},
	}},
	{"a repeated prompt is copied", "TestAPromptThatIsComputedAgainHasAStandby", []patch{
		{"stage/holder/logs.go", "return b.consumed.Length > 0 && b.resume < b.prompt", "return false"},
	}},
	{"a diverged heir's standbys go", "TestAStandbyDoesNotRepeatItsHeirsDivergence", []patch{
		{"gateway/steer/losses.go", "if g.Fresh() {", "if false {"},
	}},
	{"a handover leaves a stuck export", "TestAHandoverDoesNotWaitForAStuckExport", []patch{
		{"gateway/steer/replace.go", "if s.health.Stuck(p.holder) {", "if false {"},
	}},
	{"a rebuild leaves a stuck source", "TestAStreamGoesBackIfItsRebuildsSourceSticks", []patch{
		{"gateway/steer/rebuilds.go", "return s.behindLargeLog(p) &&", "return false &&"},
	}},
	{"pieces grow with the calls", "TestAnExposedStreamIsSoonCopiedBesideALongPrompt", []patch{
		{"stage/schedule/transfers.go", "max(s.timeForPiece(), ", "max(pieceTime, "},
	}},
	{"cheap copies beside rebuilds", "TestACheapCopyDoesNotWaitForAPeersRebuilds", []patch{
		{"gateway/placement/spares.go", "return !cheap &&", "return (true || cheap) &&"},
	}},
	{"stuck calls count together", "TestEnginesThatStickInTurnShareAStreamsPatience", []patch{
		{"gateway/steer/reconcile.go", "p.heldUpFor()", "p.holder.Report.Running"},
	}},
	{"second copy", "TestALongStreamOutlastsTheLossOfItsHolderAndItsStandby", []patch{
		{"gateway/steer/copies.go", "\t\ts.addSecondCopy(p)\n", ""},
	}},
	{"speed of disks", "TestAStandbyLeavesADiskThatIsKnownToBeSlow", []patch{
		{"gateway/placement/standby.go", "slow := at.Report.Read > 0", "slow := false"},
	}},
	{"one rebuild at a time among deaths", "TestNoRebuildStartsWhileAnotherMayHaveEndedItsHolder", []patch{
		{"gateway/steer/replace.go", "ended := b.Peer().SeemsDead()", "ended := false"},
	}},
}
