package sim

var blameMutants = []policyMutant{
	{"broken engine", "TestEngineThatFailsAllButItsCanaryIsAvoided", []patch{
		{"gateway/health/engine.go", "h.brokenUntil = now + wire.Probation", ""},
	}},
	{"canary", "TestFlakyEngineIsLeftAloneAndExits", []patch{
		{"stage/holder/failure.go", "const most = 32", "const most = 0"},
	}},
	{"isolation", "TestPoisonFailsAlone", []patch{
		{"gateway/steer/suspects.go", "if failures == 0 {", "if true {"},
	}},
	{"warnings", "TestThreeCrashesBarAPromptAtEveryGateway", []patch{
		{"gateway/steer/events.go", "s.takeWarning(m, now)", ""},
	}},
	{"a stage reports a crash", "TestThreeCrashesBarAPromptAtEveryGateway", []patch{
		{"gateway/steer/events.go", "l.Crashed = true", ""},
	}},
	{"a kill is no evidence", "TestKillsAloneBarNoPrompt", []patch{
		{"gateway/blame/record.go", " && f.holder.Crashed", ""},
	}},
	{"a canary vets the engine", "TestEnginesThatHangByThemselvesConvictNobody", []patch{
		{"stage/holder/job.go", "if job.level == wire.Vetted {", "if false {"},
	}},
	{"a few errors convict nobody", "TestErrorsThatNoOnePositionExplainsEndNoRequest", []patch{
		{"gateway/blame/record.go", "vettedErrors = 3", "vettedErrors = 1"},
	}},
	{"failures by stage", "TestSixLostReplicasEndNoRequest", []patch{
		{"gateway/blame/record.go", "f.Stage == stage && fits(f)", "fits(f)"},
	}},
	{"the flat limit", "TestAPromptThatEndsEnginesOneCallLateHasEightTries", []patch{
		{"gateway/blame/record.go", "MaxLosses = 8", "MaxLosses = 80"},
	}},
	{"a bystander's losses", "TestABystanderOutlastsSeveralBadRequests", []patch{
		{"gateway/blame/record.go", " && !f.bystander()", ""},
	}},
	{"relapses", "TestAStreamThatEndsEnginesAMomentLateHasEightTries", []patch{
		{"gateway/steer/losses.go", "s.noteRelapse(b, now)", ""},
	}},
	{"a pause after the last try", "TestKillsAloneBarNoPrompt", []patch{
		{"gateway/blame/record.go", "pause = time.Minute", "pause = 0 * time.Minute"},
	}},
	{"a suspect's last call counts", "TestARetryDuringTheLastTryGetsNoFifthProcess", []patch{
		{"gateway/steer/records.go", "s.noteLastCalls(g, now)", ""},
	}},
	{"copies share a replacement", "TestCopiesOfABadPromptEndFourProcessesInAll", []patch{
		{"gateway/steer/suspects.go", "return record.TriedAt", "return chosen"},
	}},
	{"a suspect waits for its copies", "TestCopiesThatStartAMomentApartEndFourProcessesInAll", []patch{
		{"gateway/steer/suspects.go", " || s.awaitsCopy(g, stage)", ""},
	}},
	{"a copy that has met no failure", "TestACopyThatHasMetNoFailureSharesTheCount", []patch{
		{"gateway/steer/losses.go", " && p.record.Pause(p.tag, now) == 0", ""},
	}},
	{"the last replica", "TestABadTokenLeavesTheLastReplicaThoughNoneRestarts", []patch{
		{"gateway/steer/suspects.go", "busy && proven ||", "busy && proven && hasTime ||"},
	}},
	{"failures in transfers", "TestStateThatCannotBeCopiedEndsAtMostSixProcesses", []patch{
		{"gateway/steer/suspects.go", "p.transfers.Count(stage) > 1", "false"},
	}},
	{"tokens clear failures", "TestARequestThatHasGotPastItsFailuresIsNoSuspect", []patch{
		{"gateway/blame/record.go", "return length <= f.Length+1", "return true"},
	}},
	{"lost machines prove nothing", "TestSevenLostMachinesEndNoRequest", []patch{
		{"gateway/blame/record.go", "!f.machineLost()", "true"},
	}},
	{"silent holders may come back", "TestSilentHoldersEndNoResume", []patch{
		{"gateway/blame/record.go", "len(r.at(stage, failure.pending)) == 0", "true"},
	}},
	{"slow calls prove nothing", "TestARequestWhoseSlowCallHasReturnedIsNoSuspect", []patch{
		{"gateway/blame/record.go", "f.holder.FreeAt() <= f.at", "true"},
	}},
	{"a lone suspect's call is full", "TestSuspectsThatRunAloneAllGetTheirCalls", []patch{
		{"stage/schedule/schedule.go", " || !s.holder.Job().Open()", ""},
	}},
	{"leaving a stuck holder", "TestSlowCallIsWaitedForWhileOthersMove", []patch{
		{"gateway/steer/reconcile.go", "case verdict == health.Broken && s.health.Stuck(p.holder):", "case false:"},
	}},
}

var checksMutants = []policyMutant{
	{"first answers", "TestANewcomerThatComputesWronglyGetsNoWork", []patch{
		{"gateway/steer/standings.go", "\tpage, refuted := c.refuting(pages)\n", "\tpage, refuted := c.refuting(nil)\n"},
		{"gateway/steer/standings.go", "c.examined && c.pages >= b.inherited && ", ""},
	}},
	{"the first answer wins a tie", "TestAMachineThatWasKeptOutDoesNotWinByBeingLeftAlone", []patch{
		{"book/page.go", "Junior: !p.Blank() && p.answer(s.Digest).Digest == 0", "Junior: false"},
	}},
	{"more machines replace an answer", "TestMostMachinesOutvoteTheFirst", []patch{
		{"book/page.go", "if p.Final() {\n\t\treturn p\n", "if !p.Blank() {\n\t\treturn p\n"},
	}},
	{"more processes of one machine do", "TestTwoProcessesOutnumberTheFirstOnTheirOnlyMachine", []patch{
		{"book/page.go", "b.Processes > other.Processes", "false"},
	}},
	{"a final page", "TestNoNumberOfMachinesOverturnsAFinalPage", []patch{
		{"book/page.go", "Quorum = 3", "Quorum = 30"},
	}},
	{"the eldest wins a tie", "TestTheElderOfTwoMachinesWinsATieOnAPageOfEither", []patch{
		{"gateway/steer/books.go", "Eldest: l == eldest", "Eldest: eldest == nil && false"},
	}},
	{"stages keep the book", "TestAnyOneCopyOfTheBookKeepsAWrongMachineOut", []patch{
		{"gateway/steer/checks.go", "b.inherit(b.With(m.Book))", ""},
	}},
	{"the directory keeps the book", "TestAnyOneCopyOfTheBookKeepsAWrongMachineOut", []patch{
		{"book/keeper/keeper.go", "!news || theirs.unreadable", "true || news"},
	}},
	{"peers are heard first", "TestAnyOneCopyOfTheBookKeepsAWrongMachineOut", []patch{
		{"gateway/steer/books.go", "return !l.conduct.told })", "return false })"},
	}},
	{"a newcomer is examined on what they tell", "TestAnyOneCopyOfTheBookKeepsAWrongMachineOut", []patch{
		{"gateway/steer/standings.go", " && c.pages >= b.inherited", ""},
	}},
	{"a newcomer's head start", "TestANewcomerAnswersPagesBeforeItGetsWork", []patch{
		{"stage/selfcheck/selfcheck.go", "s.admitted || s.entry <= 0", "s.admitted || true"},
	}},
	{"a restart answers the page that caught it", "TestARestartMustAnswerThePageThatCaughtIt", []patch{
		{"gateway/steer/checks.go", "b.catch(seed)", ""},
	}},
	{"peers answer it again", "TestAPageThatCatchesOneMachineIsPutToAll", []patch{
		{"stage/selfcheck/selfcheck.go", "s.again = p.Seed", ""},
	}},
	{"that page is stored at once", "TestARestartMustAnswerThePageThatCaughtIt", []patch{
		{"gateway/steer/books.go", "s.config.BookCaught()", ""},
	}},
	{"a failed draft becomes a page", "TestAMachineThatFailsOnItsOwnDraftLeavesAPageForItsRestart", []patch{
		{"book/book.go", "!page.equal(Page{})", "!page.Blank()"},
	}},
	{"checks while it runs", "TestAMachineThatGoesWrongIsFoundAndItsStreamsFail", []patch{
		{"stage/holder/holder.go", "h.beginDueCheck(now)", "if h.judgement.standing != wire.Admitted {\n\t\th.beginDueCheck(now)\n\t} else {\n\t\th.probes.need = 0\n\t}"},
	}},
	{"a changed answer", "TestALoneReplicaServesUntilItChangesItsAnswer", []patch{
		{"stage/selfcheck/selfcheck.go", "case earlier != 0 && digest != earlier:", "case false:"},
	}},
	{"more pages than the first", "TestAFlawThatTheFirstInputMissesIsOutvoted", []patch{
		{"gateway/steer/books.go", "s.askForDrafts(b, holders, now)", ""},
	}},
	{"a calm fleet writes nothing", "TestAFleetOfAnySizeWritesItsBookOnce", []patch{
		{"book/page.go", "joined.Answers, joined.Erasures = p.Answers, p.Erasures", ""},
		{"book/page.go", "if p.Final() {\n\t\treturn p\n\t}", ""},
		{"gateway/steer/books.go", "if page.Final() {", "if false {"},
	}},
	{"a dissenter repeats old pages", "TestANewPageConvictsNobodyBeforeBothSidesHaveRepeatedOldOnes", []patch{
		{"stage/selfcheck/selfcheck.go", "Thorough = 8", "Thorough = 1"},
	}},
	{"so does the winner", "TestTheWinnerOfATieIsCheckedBeforeTheLoserIsConvicted", []patch{
		{"gateway/steer/standings.go", "peer.conduct.checkedAt < c.refutedAt", "false"},
	}},
	{"an heir that gave nothing is no maker", "TestAStreamOutlivesTheConvictionOfAnHeirThatGaveItNothing", []patch{
		{"gateway/owner/makers.go", "m.heir == b &&", "false &&"},
	}},
	{"a wrong writer's pages are erased", "TestTheOtherPagesOfAWrongWriterThatHasLeftKeepNoSoundMachineOut", []patch{
		{"book/book.go", "old != 0 && after.Outnumbers(old)", "old != 0 && false"},
	}},
	{"so are those from after a fault", "TestPagesThatAMachineWroteAfterItWentWrongBindNoSuccessor", []patch{
		{"gateway/steer/checks.go", "p.Seed > seed && ", "false && "},
	}},
	{"a slow peer is not waited for", "TestAMachineThatIsOutnumberedOnANewPageDoesNotWaitForASlowOne", []patch{
		{"gateway/steer/standings.go", "now-c.refutedAt < wire.LongCall", "true"},
	}},
	{"a tie waits for a silent machine", "TestATieOnANewPageWaitsForAMachineThatIsSilent", []patch{
		{"gateway/steer/standings.go", "\treturn brief\n", "\treturn true\n"},
	}},
	{"a refused replacement", "TestARefusedReplacementSignsNothing", []patch{
		{"gateway/steer/books.go", "slices.DeleteFunc(slices.Clone(holders), s.refused)", "slices.Clone(holders)"},
	}},
	{"a convict breaks a tie", "TestAThirdMachineSettlesATieThatTheSoundOneLost", []patch{
		{"gateway/steer/books.go", "(shares(l) || slices.ContainsFunc(holders, shares))", "shares(l)"},
	}},
	{"a clearing", "TestOnlyAClearingMakesWayForWeightsThatHaveLost", []patch{
		{"book/book.go", "case other.Edition > b.Edition, ", "case "},
	}},
	{"a departed maker's prefixes end", "TestAWrongPrefixEndsThoughItsMachineWasNeverCaught", []patch{
		{"gateway/steer/checks.go", "s.sweepDeparted(now)", ""},
	}},
	{"a departed maker's prefixes do not return", "TestAWrongPrefixEndsThoughItsMachineWasNeverCaught", []patch{
		{"stage/holder/cache.go", "if h.uncacheable(b.makers) &&", "if false &&"},
		{"stage/holder/standing.go", "c.Makers = makers; !h.mayKeep(c)", "c.Makers = makers; h.tainted(makers)"},
	}},
	{"unchecked state serves no other request", "TestNoPrefixOutlivesAMachineThatWentWrongAfterItsLastCheck", []patch{
		{"stage/holder/stored.go", " || !h.trusts(b, c)", ""},
	}},
	{"a doubted prefix is replaced", "TestNoPrefixOutlivesAMachineThatWentWrongAfterItsLastCheck", []patch{
		{"stage/holder/cache.go", "h.forgetDoubted(b, key, end)", ""},
	}},
	{"a pass follows the state", "TestAPrefixOutlivesAMachineThatPassedACheckAfterIt", []patch{
		{"stage/holder/passes.go", "if !peer.Ended() {", "if false {"},
	}},
	{"the parting check", "TestADrainCostsNoPrefix", []patch{
		{"stage/holder/drain.go", "h.awaitPartingCheck(now) && ", ""},
	}},
	{"a check after a divergence", "TestADivergenceStartsACheckAtOnce", []patch{
		{"gateway/owner/makers.go", "o.config.Policy.Diverged(b)", ""},
	}},
	{"a holder that passed nothing on made nothing", "TestAStreamOutlivesAWrongHolderThatWasLostBeforeItGaveAnything", []patch{
		{"gateway/owner/makers.go", "positions == 0", "false"},
	}},
	{"spoilt stages use no stored state", "TestAConvictionRepeatsNoEarlierStepOfAPromptThatBeganFromState", []patch{
		{"gateway/owner/makers.go", "g.afresh || g.Fresh()", "g.afresh || false"},
	}},
	{"earlier holders of a stream", "TestAStreamFailsThoughItHasLeftTheMachine", []patch{
		{"gateway/owner/makers.go", "return o.anyConvicted(m.id)", "return o.anyConvicted(m.id) && g.Routed() && g.slots[0].current.peer.Maker() == m.id"},
		{"stage/holder/standing.go", "if h.tainted(b.makers) {", "if h.tainted(nil) {"},
	}},
	{"earlier holders in cursors", "TestAWrongAnswerCannotBeResumedEvenAtANewGateway", []patch{
		{"gateway/owner/makers.go", "others = append(others, m.id)", ""},
	}},
	{"stages remember convictions", "TestAWrongAnswerCannotBeResumedEvenAtANewGateway", []patch{
		{"stage/holder/standing.go", "len(j.convicted) > 0", "false"},
	}},
	{"makers of stored turns", "TestTurnsThatCameFromAMachineAreDroppedEverywhere", []patch{
		{"stage/holder/standing.go", "c.Makers = makers;", "c.Makers = nil;"},
	}},
	{"turns of later stages", "TestTurnsThatCameFromAMachineAreDroppedEverywhere", []patch{
		{"stage/holder/standing.go", "c.InSum != inSum", "false"},
	}},
	{"the share of checks", "TestAnEngineRationsTheChecksThatItIsAskedFor", []patch{
		{"stage/holder/probes.go", "p.paidAt-now > p.mostDebt() && ", "false && "},
	}},
	{"checks of an idle engine", "TestASlowStartPutsNoIdleMachinesCheckOff", []patch{
		{"stage/holder/probes.go", "return min(at, p.calledAt+maxIdle)", "return at"},
	}},
}
