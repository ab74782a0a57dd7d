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
		{"gateway/steer/entry.go", "return c.first != first.Answer", "return c.first != first.Answer && c.standing == wire.Admitted"},
	}},
	{"a loser needs backing", "TestAMachineThatWasKeptOutDoesNotWinByBeingLeftAlone", []patch{
		{"gateway/steer/entry.go", "append(poll.Earlier, f.First)", "append(poll.Earlier, f.First)[:0]"},
	}},
	{"stages keep the findings", "TestNoKillOrRestartOverturnsARuling", []patch{
		{"stage/holder/standing.go", "findings.Since(wire.Docket{})", "findings.Since(h.judgement.findings)"},
	}},
	{"gateways keep the findings", "TestNoKillOrRestartOverturnsARuling", []patch{
		{"gateway/steer/findings.go", "!c.findings.Contested && ", ""},
	}},
	{"a drain ends the findings", "TestADrainOfEveryProcessMakesWayForOtherWeights", []patch{
		{"gateway/steer/findings.go", "len(s.winners(stage, now)) == 0", "false"},
	}},
	{"newcomers retake a failed exam", "TestNoKillOrRestartOverturnsARuling", []patch{
		{"gateway/steer/entry.go", "l.suits(d) &&", "false &&"},
	}},
	{"neighbours fill a panel", "TestAWrongProcessIsOutvotedByItsNeighbours", []patch{
		{"gateway/steer/exams.go", "(neighbours || ", "(neighbours && enough > panelSize || "},
	}},
	{"older peers are heard first", "TestAGatewayThatHasHeardNoPeerLetsNoWrongNewcomerIn", []patch{
		{"gateway/steer/specimens.go", "&& peer.untold()", "&& false"},
	}},
	{"a silent holder's first answer", "TestASilentMachineLetsNoWrongNewcomerIn", []patch{
		{"gateway/steer/entry.go", "(stage, alive, present)", "(stage, present, present)"},
		{"gateway/steer/entry.go", "s.knownFindings(stage)", "s.knownFindings(stage)[:0]"},
	}},
	{"a newcomer's peers are asked at once", "TestAPeerIsAskedAlongWithANewcomer", []patch{
		{"gateway/steer/exams.go", "if subject.conduct.awaitsEntry() && e.precedent.Answer != 0 {", "if false {"},
	}},
	{"a silent peer's earlier answer", "TestANewcomerDoesNotOutliveASilentPeer", []patch{
		{"gateway/steer/entry.go", ", e.precedent)", ")"},
	}},
	{"checks while it runs", "TestAMachineThatGoesWrongIsFoundAndItsStreamsFail", []patch{
		{"stage/holder/probes.go", "h.coder.Send(o.link, &wire.CheckDue{Specimen: p.latest})", ""},
	}},
	{"a changed answer", "TestAMachineThatGoesWrongIsFoundAndItsStreamsFail", []patch{
		{"gateway/steer/exams.go", "differ(m.Answer, t.answer) || m.Changed", "false"},
	}},
	{"fresh inputs", "TestAFlawThatTheFirstInputMissesIsOutvoted", []patch{
		{"gateway/steer/exams.go", "seed: s.config.Random.Uint64()", "seed: 1"},
	}},
	{"a slow peer has no vote", "TestASlowPeerKeepsNoDisputedMachineAtWork", []patch{
		{"gateway/steer/disputes.go", " && (t.answer != 0 || !e.late(now))", ""},
	}},
	{"a tie waits for a silent machine", "TestATieWaitsForAMachineThatIsAway", []patch{
		{"gateway/steer/disputes.go", "return l.conduct.lost })", "return true })"},
	}},
	{"a vote waits for a lost machine", "TestMachinesWithOneFaultDoNotWinWhileSoundOnesAreAway", []patch{
		{"gateway/steer/view.go", "s.checks.noteLost(l, now)", ""},
	}},
	{"a new gateway waits for absent voters", "TestMachinesWithOneFaultDoNotWinWhileSoundOnesAreAway", []patch{
		{"gateway/steer/disputes.go", "now-c.metAt < examTime", "false"},
	}},
	{"a drained voter has a say", "TestMachinesWithOneFaultDoNotWinWhileSoundOnesAreAway", []patch{
		{"gateway/steer/findings.go", " && !l.conduct.lost {", " && !l.conduct.lost && !l.Leaving {"},
	}},
	{"the reference", "TestMachinesThatHaveGoneStillOutvoteAWrongPair", []patch{
		{"gateway/steer/exams.go", "s.offerReference(e, now)", ""},
	}},
	{"a minority computes the reference", "TestMachinesThatHaveGoneStillOutvoteAWrongPair", []patch{
		{"gateway/steer/exams.go", "Right.Machines/2", "Right.Machines*0"},
	}},
	{"a reference from the start", "TestDeadVotersShieldNoWrongMachine", []patch{
		{"gateway/steer/entry.go", "s.seekReference(stage)", ""},
	}},
	{"a restart under another name", "TestAVoterThatRestartsUnderAnotherNameIsBack", []patch{
		{"gateway/steer/findings.go", "restarted := v.exited", "restarted := false"},
	}},
	{"an exit starts a voter's minute", "TestADeadVotersMinuteEndsWhileTheDirectoryIsDown", []patch{
		{"gateway/steer/verdicts.go", "s.checks.noteLost(l, now)", ""},
	}},
	{"a refused replacement", "TestARefusedReplacementStartsNoDispute", []patch{
		{"gateway/steer/entry.go", "loses(l) && !s.refused(l)", "loses(l)"},
	}},
	{"an earlier reference", "TestAnAnswerToAnEarlierReferenceConvictsNobody", []patch{
		{"gateway/steer/reference.go", "if t.referenceSeed != s", "if t.referenceSeed == 0 && 0 != s"},
	}},
	{"defying the reference is a dispute", "TestAPairThatDefiesTheReferenceGetsNoWorkWhileVotersAreAway", []patch{
		{"gateway/steer/exams.go", " || slices.ContainsFunc(answered, s.defiesReference)", ""},
	}},
	{"a convict has no ration", "TestAThirdMachineOverturnsEveryRulingOfAWrongOne", []patch{
		{"stage/holder/probes.go", "overspent && h.judgement.standing == wire.Admitted", "overspent && true"},
	}},
	{"no work during an adjournment", "TestADisputedMachineGetsNoWorkWhileVotersAreAway", []patch{
		{"gateway/steer/disputes.go", "s.adjourn(e, poll, now)", ""},
	}},
	{"an adjournment ends doubtful streams", "TestAStreamOfAnOutvotedMachineFailsWhileVotersAreAway", []patch{
		{"gateway/steer/adjournments.go", "s.Doubt(&t.peer, now)", ""},
	}},
	{"any conviction keeps the findings", "TestARestartClearsNoMachineThatWasConvictedAlone", []patch{
		{"gateway/steer/standings.go", "s.checks.noteConvicted(l)", ""},
	}},
	{"a convict breaks a tie", "TestAThirdMachineSettlesATieThatTheSoundOneLost", []patch{
		{"gateway/steer/disputes.go", "evenIfOut && out", "false && out"},
	}},
	{"a departed maker's prefixes end", "TestAWrongPrefixEndsThoughItsMachineWasNeverCaught", []patch{
		{"gateway/steer/standings.go", "s.sweepDeparted(now)", ""},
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
	{"an heir that diverged made nothing", "TestAStreamOutlivesAnHeirThatComputesWrongly", []patch{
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
		{"stage/holder/standing.go", "len(convicted) > 0", "len(convicted) < 0"},
	}},
	{"makers of stored turns", "TestTurnsThatCameFromAMachineAreDroppedEverywhere", []patch{
		{"stage/holder/standing.go", "c.Makers = makers;", "c.Makers = nil;"},
	}},
	{"turns of later stages", "TestTurnsThatCameFromAMachineAreDroppedEverywhere", []patch{
		{"stage/holder/standing.go", "c.InSum != inSum", "false"},
	}},
	{"the share of checks", "TestAnEngineRationsTheChecksThatItIsAskedFor", []patch{
		{"stage/holder/probes.go", "p.paidAt-now > p.mostDebt()", "false"},
	}},
	{"checks of an idle engine", "TestASlowStartPutsNoIdleMachinesCheckOff", []patch{
		{"stage/holder/probes.go", "min(p.paidAt, now+p.mostDebt())", "p.paidAt"},
	}},
}
