package sim

var healthMutants = []policyMutant{
	{"self-doubt", "TestGatewayThatHearsFewMachinesDoubtsItself", []patch{
		{"gateway/health/doubt.go", "share * share * share", "0 * share"},
	}},
	{"slow verdict", "TestStarvedMachineLosesItsWork", []patch{
		{"gateway/health/health.go", "d.judgeSpeed(h, now)", ""},
	}},
	{"dead links", "TestMachineCutFromOtherStagesLosesItsWork", []patch{
		{"gateway/health/health.go", "d.noteLinks(h, now)", ""},
	}},
	{"lease loss", "TestMachineCutFromTheDirectoryHandsOver", []patch{
		{"gateway/health/health.go", "case d.losingLease(h, now):", "case false:"},
	}},
	{"probation", "TestMachineThatReturnsShakyGetsNoWork", []patch{
		{"gateway/health/health.go", "d.rememberLost(before)", ""},
	}},
	{"doubt from lost packets", "TestPermitsGrowWhileMostMachinesLosePackets", []patch{
		{"gateway/health/doubt.go", "m.troubledUntil = now + lossMemory", ""},
	}},
	{"lost packets", "TestLossyNetworkCausesNoFailover", []patch{
		{"gateway/health/doubt.go", "s == nil || !s.Connected() || !s.LostPackets()", "true || s == nil"},
	}},
	{"a report before outputs are given up", "TestAHealthyStageOnABlamedMachineKeepsItsSteps", []patch{
		{"gateway/steer/replace.go", "if stalls && ", "if (stalls || true) && "},
	}},
	{"patience with a lossy machine", "TestLossyNetworkCausesNoFailover", []patch{
		{"gateway/health/silence.go", "timeout = max(timeout, lossTimeout)", ""},
	}},
	{"patience after an outage", "TestGatewaysFlappingCableCostsNoStageItsWork", []patch{
		{"gateway/health/silence.go", "if d.excusedByOutage(h, now) {", "if false {"},
	}},
	{"stalls", "TestProcessThatStallsBesideItsNeighboursKeepsItsWork", []patch{
		{"gateway/health/silence.go", "if h.unanswered < permit {", "if false {"},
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
		{"gateway/health/reach.go", "d.hearsNothing(now) || ", ""},
	}},
}
