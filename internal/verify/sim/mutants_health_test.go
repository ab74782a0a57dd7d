package sim

var healthMutants = []policyMutant{
	{"a witness that reaches the suspect", "TestGatewayThatHearsFewMachinesDoubtsItself", []patch{
		{"../endpoint/link/witness.go", "if f.reached {", "if false {"},
	}},
	{"a witness that does not", "TestLosingAThirdOfTheMachinesCostsWhatLosingOneDoes", []patch{
		{"gateway/health/silence.go", "h.inquiry.finding() == link.Unreached || ", ""},
	}},
	{"a replacement that was lost too", "TestARebuildLeavesAMachineThatWasLostToo", []patch{
		{"gateway/health/silence.go", "h.suspect && h.HeardAt < other.suspectedAt", "false"},
	}},
	{"an inquiry that outlasts its suspect's exit", "TestMachineWhoseProcessesExitInTurnIsGivenUpAsFast", []patch{
		{"gateway/health/witnesses.go", "case q.suspect.exited:", "case false:"},
	}},
	{"the search for witnesses", "TestNearlyIdleGatewayFindsWitnessesAmongTheSurvivors", []patch{
		{"gateway/health/witnesses.go", "		d.pollCandidates(now)\n", ""},
	}},
	{"a limit for a holder that only witnesses reach", "TestMachineThatOnlyGatewaysCannotReachLosesItsWorkWithinTwoSeconds", []patch{
		{"gateway/health/silence.go", " || min(d.cutFor(h, now), leased) >= d.strain.stretch(cutTime)", ""},
	}},
	{"no witness on the gateway's machine", "TestFlappingCableOfASharedMachineCostsNoStageItsWork", []patch{
		{"gateway/health/health.go", `d.own = d.byPlace["host "+d.Host]`, ""},
	}},
	{"new connections beside a silent one", "TestFlappingCableOfASharedMachineCostsNoStageItsWork", []patch{
		{"gateway/health/witnesses.go", "h.Link.Session().TryNewConnection()", ""},
	}},
	{"other gateways as witnesses", "TestGatewaysKeepTheirStreamsWhileAllStagesAreAway", []patch{
		{"gateway/health/gateways.go", "c.confirmedAt = now", ""},
	}},
	{"slow verdict", "TestStarvedMachineLosesItsWork", []patch{
		{"gateway/health/health.go", "d.judgeSpeed(h, now)", ""},
	}},
	{"dead links", "TestMachineCutFromOtherStagesLosesItsWork", []patch{
		{"gateway/health/health.go", "d.noteLinks(h, now)", ""},
	}},
	{"probation", "TestMachineThatReturnsShakyGetsNoWork", []patch{
		{"gateway/health/health.go", "d.rememberLost(before)", ""},
	}},
	{"strain from lost packets", "TestPermitsGrowWhileMostMachinesLosePackets", []patch{
		{"gateway/health/strain.go", "m.strainedUntil = now + lossMemory", ""},
	}},
	{"lost packets", "TestLossyNetworkCausesNoFailover", []patch{
		{"gateway/health/strain.go", "s == nil || !s.Connected() || !s.LostPackets()", "true || s == nil"},
	}},
	{"a report before outputs are given up", "TestAHealthyStageOnABlamedMachineKeepsItsSteps", []patch{
		{"gateway/steer/replace.go", "if stalls && ", "if (stalls || true) && "},
	}},
	{"patience with a lossy machine", "TestMachineThatLosesManyPacketsSeldomLosesItsWork", []patch{
		{"gateway/health/silence.go", "timeout = max(timeout, lossTimeout)", ""},
	}},
	{"stalls", "TestMachinesPauseWithinAPermitCostsItNoWork", []patch{
		{"gateway/health/silence.go", "h.unanswered < d.Permit(h) || ", ""},
	}},
	{"busy is not sick", "TestMachineThatIsBusyWithItsOwnWorkKeepsIt", []patch{
		{"gateway/health/slow.go", "used += other.Report.CPU.Used", ""},
	}},
	{"idle time", "TestSickMachineIsLeftAtOnceAndUntilItIsWell", []patch{
		{"stage/holder/cpu.go", "m.samples[0].Queued || crowded", "m.samples[0].Queued || crowded && false"},
	}},
	{"stopped time", "TestThrottledProcessIsLeft", []patch{
		{"gateway/health/slow.go", "h.Report.CPU.Stopped || ", ""},
	}},
	{"one departure", "TestGatewaysDoNotPassAClientRoundForEver", []patch{
		{"gateway/steer/cutoff.go", "sent && g.Fresh()", "false && sent && g.Fresh()"},
	}},
	{"hearing nothing", "TestGatewayThatHearsNothingHandsItsStreamsOnQuickly", []patch{
		{"gateway/health/reach.go", "missed := d.unheardHolder(now)", "var missed *Holder"},
	}},
}
