package sim

var blameMutants = []policyMutant{
	{"broken engine", "TestEngineThatFailsAllButItsCanaryIsAvoided", []patch{
		{"gateway/health/engine.go", "h.brokenUntil = now + wire.Probation", ""},
	}},
	{"canary", "TestFlakyEngineIsLeftAloneAndExits", []patch{
		{"stage/holder/failure.go", "checkEvery/max(h.costs.Run.Of(1), 1)+1, most)", "0, most)"},
	}},
	{"poison trials", "TestPoisonFailsAlone", []patch{
		{"gateway/health/strikes.go", "	return trial\n", "	return wire.Trial{}\n"},
		{"gateway/steer/losses.go", "trial.Watched = g.Length()", "trial.Watched = 0"},
	}},
	{"trials of rebuilds", "TestBadRequestEndsAtMostFourProcesses", []patch{
		{"stage/holder/scheduler.go", "case position < b.trial.Positions:", "case position < b.trial.Positions && position >= b.resume:"},
	}},
	{"strikes outlast a generation", "TestBadRequestEndsAtMostFourProcesses", []patch{
		{"gateway/steer/events.go", "s.takeCharge(m, now)", ""},
	}},
	{"four strikes", "TestDoubleFaultsConvictNobody", []patch{
		{"gateway/health/strikes.go", "(strikes.alike(s.Strike) >= strikes.limit() ||", "(strikes.alike(s.Strike) >= 2 ||"},
	}},
	{"strikes by stage", "TestThreeLostReplicasEndNoRequest", []patch{
		{"gateway/health/strikes.go", "return s.Stage == stage && s.Task == wire.Computing", "return s.Task == wire.Computing"},
	}},
	{"strikes in transfers", "TestStateThatCannotBeCopiedEndsAtMostFourProcesses", []patch{
		{"gateway/health/strikes.go", "return s.Task != wire.Computing || length", "return length"},
	}},
	{"a new copy clears them", "TestStreamThatOutlivesManyHoldersKeepsItsStandby", []patch{
		{"gateway/steer/charges.go", "return !copiedAgain(g, strike)", "return true"},
	}},
	{"two panics", "TestRequestThatPanicsSparesTheThirdReplica", []patch{
		{"gateway/health/strikes.go", "s.Panicked && earlier.Panicked &&", "false &&"},
	}},
	{"panics wait for the canary", "TestEnginesThatPanicConvictNobody", []patch{
		{"stage/holder/failure.go", "h.engine.panics = append(h.engine.panics, heldNews{b.owner, failure})", "h.coder.Send(b.owner.link, &failure)"},
	}},
	{"lost machines prove nothing", "TestARequestThatEndsWholeMachinesIsBarredAtLast", []patch{
		{"gateway/health/strikes.go", "s.holder == nil || s.machineLost()", "s.holder == nil"},
	}},
	{"losses without the request", "TestSixLostReplicasEndNoRequest", []patch{
		{"gateway/steer/chance.go", "return count >= chanceLosses", "return false"},
	}},
	{"slow calls prove nothing", "TestSlowCallsAreNotHeldAgainstARequest", []patch{
		{"gateway/health/strikes.go", "return s.Call != 0 ||", "return true ||"},
	}},
	{"leaving a stuck holder", "TestSlowCallIsWaitedForWhileOthersMove", []patch{
		{"gateway/steer/reconcile.go", "case verdict == health.Broken && s.health.Stuck(p.holder):", "case false:"},
	}},
}

var checksMutants = []policyMutant{
	{"first answers", "TestANewcomerThatComputesWronglyGetsNoWork", []patch{
		{"gateway/steer/standings.go", "m.Standing == wire.KeptOut || *disputed:", "false:"},
	}},
	{"a loser needs backing", "TestAMachineThatWasKeptOutDoesNotWinByBeingLeftAlone", []patch{
		{"gateway/vote/vote.go", "best.since == KeptOut &&", "false &&"},
	}},
	{"a silent holder's first answer", "TestASilentMachineLetsNoWrongNewcomerIn", []patch{
		{"gateway/steer/standings.go", "l.Verdict == health.Gone {", "!answers {"},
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
	{"a slow peer has no vote", "TestASilentOrSlowPeerDelaysNoVote", []patch{
		{"gateway/steer/exams.go", "t.awaited && !e.late(now)", "t.awaited"},
	}},
	{"a tie waits for a silent machine", "TestATieWaitsForAMachineThatIsAway", []patch{
		{"gateway/steer/ties.go", "l.conduct.standing == wire.Admitted && !slices", "false && l.conduct.standing == wire.Admitted && !slices"},
	}},
	{"a tie waits for a lost machine", "TestATieWaitsForAMachineThatIsAway", []patch{
		{"gateway/steer/view.go", "s.checks.noteDelisted(l, now)", ""},
	}},
	{"a convict breaks a tie", "TestAThirdMachineSettlesATieThatTheSoundOneLost", []patch{
		{"gateway/steer/exams.go", "s.recallConvict(e, now) || ", ""},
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
	{"earlier holders of a stream", "TestAStreamFailsThoughItHasLeftTheMachine", []patch{
		{"gateway/owner/makers.go", "return o.convicted.HasAny(m.id)", "return o.convicted.HasAny(m.id) && g.runsAt(m.id)"},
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
		{"stage/holder/probes.go", "p.paidAt-now > probeBurst*probeShare*p.took", "false"},
	}},
}
