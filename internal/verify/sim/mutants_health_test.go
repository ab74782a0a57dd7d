package sim

var healthMutants = []policyMutant{
	{"a witness that reaches the suspect", "TestGatewayThatHearsFewMachinesDoubtsItself", []patch{
		{"../endpoint/link/witness.go", "case f.reached:", "case false:"},
	}},
	{"a witness that does not", "TestLosingAThirdOfTheMachinesCostsWhatLosingOneDoes", []patch{
		{"gateway/health/witnesses.go", "found == link.Unanswered || justBack:", "justBack || true:"},
	}},
	{"time for the handshakes after a reset", "TestResetsCostNoFailover", []patch{
		{"gateway/health/witnesses.go", "reset := ", "reset := false && "},
	}},
	{"late misses in a silent zone", "TestLateWitnessesStillBringAVerdict", []patch{
		{"gateway/health/silence.go", "h.inquiry.acceptLateMisses()", ""},
	}},
	{"late misses for resumes", "TestLateWitnessesStillBringAVerdict", []patch{
		{"gateway/health/absence.go", " && !q.MissedLate", ""},
	}},
	{"a silent zone is judged whole", "TestASilentZonesIdleHoldersAreJudgedBeforeAnyResumeComes", []patch{
		{"gateway/health/witnesses.go", " || h.InSilentZone()", ""},
	}},
	{"an idle holder's permit shrinks", "TestAnIdleStagesLossIsFoundSoonAfterAHiccup", []patch{
		{"gateway/health/silence.go", "d.reviewPermit(h)", ""},
	}},
	{"streams before copies", "TestStreamsGoOnBeforeTheirStandbysAreMadeAgain", []patch{
		{"gateway/steer/copies.go", "mayWait && s.recovering()", "false"},
	}},
	{"a replacement that was lost too", "TestARebuildLeavesAMachineThatWasLostToo", []patch{
		{"gateway/health/silence.go", "h.suspect && h.HeardAt < other.suspectedAt", "false"},
	}},
	{"an inquiry that outlasts its suspect's exit", "TestMachineWhoseProcessesExitInTurnIsGivenUpAsFast", []patch{
		{"gateway/health/witnesses.go", "case q.suspect.exited:", "case false:"},
	}},
	{"the search for witnesses", "TestNearlyIdleGatewayFindsWitnessesAmongTheSurvivors", []patch{
		{"gateway/health/witnesses.go", "d.wantsCandidates = true", ""},
		{"gateway/health/health.go", "d.callRoll(now)", ""}, // which finds some too
	}},
	{"a limit for a holder that only witnesses reach", "TestAStageThatNoBridgeReachesLosesItsWorkWithinTwoSeconds", []patch{
		{"gateway/health/waits.go", "leased) < repairs", "leased) < 1000*repairs"},
	}},
	{"no witness on the gateway's machine", "TestFlappingCableOfASharedMachineCostsNoStageItsWork", []patch{
		{"gateway/health/health.go", `d.own = d.byPlace["host "+d.Host]`, ""},
	}},
	{"new connections beside a silent one", "TestFlappingCableOfASharedMachineCostsNoStageItsWork", []patch{
		{"gateway/health/redials.go", "s.TryNewConnection()", ""},
	}},
	{"new connections once the gateway's link is back", "TestStreamsGoOnInEachGapOfAFlappingCable", []patch{
		{"gateway/health/redials.go", "d.elsewhere.since > max(h.suspectedAt, h.dialedAt)", "false"},
	}},
	{"a limit with no witness", "TestTheLossOfAllOtherMachinesIsFoundWithNoWitness", []patch{
		{"gateway/health/witnesses.go", "if d.links.Lapsing(", "if true || d.links.Lapsing("},
	}},
	{"a lease that runs down as a sign of a cut", "TestLongCutOfASharedMachineCostsNoStageItsWork", []patch{
		{"gateway/health/witnesses.go", "if d.links.Lapsing(", "if false && d.links.Lapsing("},
		{"gateway/health/witnesses.go", "q.doubtedAt = now", ""}, // which goes by the same sign
	}},
	{"another gateway that reaches a stage", "TestGatewayThatAloneMissesAStageSendsItsClientsAwayInTime", []patch{
		{"gateway/health/gateways.go", "(c.refuted || alone)", "alone"},
	}},
	{"another gateway that ends a cut", "TestGatewayThatReachesAnotherAgainIsNotCutOff", []patch{
		{"gateway/health/reach.go", " && !d.consultation.confirmed(now)", ""},
	}},
	{"other gateways as witnesses", "TestGatewaysKeepTheirStreamsWhileAllStagesAreAway", []patch{
		{"gateway/health/gateways.go", "c.confirmedAt = now", ""},
	}},
	{"a stalled connection is kept beside a new one", "TestASlowNetworkEverywhereCostsNoFailover", []patch{
		{"../endpoint/link/sweep.go", "s.TryNewConnection()", "s.disconnect(now)"},
	}},
	{"an overtaken connection is still heard", "TestAStageIsHeardWhileANewConnectionIsGreeted", []patch{
		{"../endpoint/link/receive.go", "s.takeOvertaken(frame, now)", ""},
	}},
	{"time for a late witness to refute", "TestLateWitnessesStartFewRebuilds", []patch{
		{"gateway/health/witnesses.go", "handshakeTrips*queueing", "0"},
		{"gateway/health/witnesses.go", "case inTouch && ", "case "}, // that proof takes as long
	}},
	{"acknowledgements that wait for a heartbeat", "TestASlowHeartbeatCarriesTheAcknowledgementOfItsPermit", []patch{
		{"../endpoint/link/session.go", "s.speaksBy = by", ""},
	}},
	{"time to answer after the gateway's own cut", "TestAHiccupAtTheEndOfAGatewaysCutCostsNoWork", []patch{
		{"gateway/health/witnesses.go", "justBack := ", "justBack := false && "},
		{"gateway/health/witnesses.go", "d.askAgain(h, now)", ""}, // which gives it some too
	}},
	{"a few well machines are enough", "TestAStarvedMajorityLosesItsWork", []patch{
		{"gateway/health/slow.go", "return 3", "return 1"},
	}},
	{"a machine that has stalled is no better", "TestThrottlingEveryMachineMovesLittleWork", []patch{
		{"gateway/health/slow.go", "if h.Report.CPU.Stalled {", "if false {"},
	}},
	{"slow verdict", "TestStarvedMachineLosesItsWork", []patch{
		{"gateway/health/health.go", "d.judgeSpeed(h, now)", ""},
	}},
	{"a slow or lossy network", "TestStreamsLeaveASlowOrLossyZone", []patch{
		{"gateway/health/health.go", "d.judgeNetwork(h, now)", ""},
	}},
	{"a comparison with other machines", "TestTroubleOfTheWholeFleetEvictsNobodyAndPasses", []patch{
		{"gateway/health/slow.go", "return h.wellWeight(now)*better > alike", "return true"},
	}},
	{"a probation that doubles", "TestZoneThatKeepsFailingIsTrustedLaterEachTime", []patch{
		{"gateway/health/probation.go", "2*p.length", "p.length"},
	}},
	{"time for the links of a machine that is back", "TestZoneThatIsBackIsNotBlamedForItsLinks", []patch{
		{"gateway/health/deadlinks.go", "since += certainAfter", ""},
	}},
	{"a short wait for answers under a long permit", "TestLongPermitIsNotWaitedForTwice", []patch{
		{"gateway/health/permit.go", "forLoad/2", "forLoad"},
	}},
	{"an engine that is slow with prompts", "TestZoneWithSlowEnginesIsLeftUntilTheyRecover", []patch{
		{"gateway/health/slow.go", " || d.crawls(h)", ""},
	}},
	{"dead links", "TestMachineCutFromOtherStagesLosesItsWork", []patch{
		{"gateway/health/health.go", "d.noteLinks(h, now)", ""},
	}},
	{"probation", "TestMachineThatReturnsShakyGetsNoWork", []patch{
		{"gateway/health/health.go", "d.rememberLost(before)", ""},
	}},
	{"strain from lost packets", "TestPermitsGrowWhileMostMachinesLosePackets", []patch{
		{"gateway/health/strain.go", "if m.loss.heavy(now) {", "if false {"},
	}},
	{"lost packets", "TestPermitsGrowWhileMostMachinesLosePackets", []patch{
		{"gateway/health/loss.go", "add(frames, lost, now)", "add(frames, lost && false, now)"},
	}},
	{"detours", "TestAStageThatReachesNoOtherDeliversByItsGateway", []patch{
		{"gateway/steer/replace.go", "if p.holder.Stalls(other) && ", "if false && "},
	}},
	{"more dials for a lossy machine", "TestLossyMachineThatCannotBeLeftSeldomLosesItsWork", []patch{
		{"gateway/health/loss.go", "m.loss.missesNeeded()-silent", "-silent"},
	}},
	{"stalls", "TestAPollsTimeDoesNotRunWhileItsGatewayStalls", []patch{
		{"gateway/health/waits.go", "case h.unanswered < d.answerTime(h) && ", "case false && "},
	}},
	{"a machine's first heartbeats", "TestASilentMachineIsGivenUpLittleOverAPermitLater", []patch{
		{"gateway/health/waits.go", " && d.machineUnanswered(h.domain, now) < d.answerTime(h)", ""},
	}},
	{"cheap heartbeats", "TestASilentMachineIsGivenUpLittleOverAPermitLater", []patch{
		{"gateway/health/permit.go", "h.Report.Cores > 0 {", "false {"},
	}},
	{"a silence that others' heartbeats prove", "TestABusyGatewayFindsALossAFewLooksLater", []patch{
		{"gateway/health/health.go", "d.noteHearing(h)", ""},
	}},
	{"a watch on every zone", "TestAGatewayFindsTheLossOfAZoneThatItDoesNotUse", []patch{
		{"gateway/health/zones.go", "d.watchZone(z, now)", ""},
	}},
	{"a longer pause for a machine that stalls", "TestAMachineWhoseHostWithholdsItsCPUGetsTimeForALongerPause", []patch{
		{"gateway/health/pauses.go", "withheldPermits = 6", "withheldPermits = 0"},
	}},
	{"witnesses are asked again ahead of time", "TestAVerdictComesAsTheLastPermitEnds", []patch{
		{"gateway/health/witnesses.go", "end-d.witnessTime(h)-permit/16", "end"},
	}},
	{"the gateway's own stop is no queue", "TestAGatewaysOwnStopIsNotTakenForAQueueInTheNetwork", []patch{
		{"gateway/health/pauses.go", "-d.stoppedWithin(s.Queueing(), now)", ""},
	}},
	{"a record of pauses", "TestAMachineThatHasLatelyPausedGetsTimeForALongerPause", []patch{
		{"gateway/health/strain.go", "d.notePause(h, now)", ""},
	}},
	{"a witness is asked again", "TestAWitnessIsAskedAgainAboutAStageThatItReached", []patch{
		{"gateway/health/witnesses.go", "if now-q.askedAt < permit+q.askedAt-q.openedAt {", "if true {"},
	}},
	{"the queue at an heir", "TestNoStreamStopsToWaitForASlowHoldersExports", []patch{
		{"gateway/steer/moves.go", "min(max(staying, shortWait), maxMovedRebuild)", "staying+time.Hour"},
	}},
	{"a mean of withheld CPU", "TestABusyMachineThatIsStoppedBrieflyForHalfOfTheTimeIsLeft", []patch{
		{"gateway/health/withheld.go", "m.withheld.share > mostWithheld", "false"},
	}},
	{"busy is not sick", "TestMachineThatIsBusyWithItsOwnWorkKeepsIt", []patch{
		{"gateway/health/slow.go", "used += other.Report.CPU.Used", ""},
	}},
	{"idle time", "TestSickMachineIsLeftAtOnceAndUntilItIsWell", []patch{
		{"stage/holder/cpu.go", "m.samples[0].Queued || crowded", "m.samples[0].Queued || crowded && false"},
	}},
	{"stopped time", "TestThrottledProcessIsLeft", []patch{
		{"gateway/health/slow.go", "case h.Report.CPU.Stopped:", "case false:"},
	}},
	{"one departure", "TestGatewaysDoNotPassAClientRoundForEver", []patch{
		{"gateway/steer/cutoff.go", "sent && g.Fresh()", "false && sent && g.Fresh()"},
	}},
	{"a revocation that is taken back", "TestAStageThatAnswersWithinItsPermitKeepsItsWork", []patch{
		{"gateway/steer/verdicts.go", "s.Reinstate(p, now)", ""},
	}},
	{"proof that the gateway is in touch", "TestAGatewayOnTheSmallerSideOfASplitBlamesNobody", []patch{
		{"gateway/health/witnesses.go", "case inTouch && ", "case "},
	}},
	{"a bridge over a dead link", "TestAStageThatOnlyItsGatewayMissesRedoesNoStep", []patch{
		{"gateway/health/bridges.go", "s.TryBridge(through)", ""},
	}},
	{"a roll call", "TestAGatewayThatIsCutOffWithItsStagesStopsAndSendsItsClientsAway", []patch{
		{"gateway/health/health.go", "d.callRoll(now)", ""},
	}},
	{"a verdict answers earlier questions", "TestMachinesThatAreLostInTurnHoldNoResumeUp", []patch{
		{"gateway/steer/questions.go", "l.excused = q.last", ""},
	}},
	{"no witness for a stage that answers with no lease", "TestALongLeaseKeepsNoWorkOnAMachineThatWakesWithNone", []patch{
		{"gateway/health/witnesses.go", "s.Unleased(now)-s.Silence(now)", "0*s.Silence(now)"},
	}},
	{"no input as the lease runs out", "TestAZoneThatIsCutOffWithItsGatewayEndsItsStepsInTime", []patch{
		{"gateway/steer/cutoff.go", "case s.health.LeaseRunsOut(now):", "case false:"},
	}},
	{"hearing nothing", "TestGatewayThatHearsNothingHandsItsStreamsOnQuickly", []patch{
		{"gateway/health/reach.go", "missed := unheard", "var missed *Holder"},
	}},
}
