package sim

var memoryMutants = []policyMutant{
	{"youngest first", "TestTheYoungestOfAllGatewaysIsPreemptedAtEveryStage", []patch{
		{"stage/holder/victims.go", "b.compare(a.seniority)", "a.compare(b.seniority)"},
	}},
	{"one age for all gateways", "TestTheYoungestOfAllGatewaysIsPreemptedAtEveryStage", []patch{
		{"gateway/steer/steer.go", "ClockStart: config.ClockStart, ", ""},
	}},
	{"preemption at every stage", "TestTheYoungestOfAllGatewaysIsPreemptedAtEveryStage", []patch{
		{"gateway/owner/preemption.go", "return g.preempted &&", "return false &&"},
	}},
	{"the oldest is spared", "TestPreemptedStreamsGoOnBesideTheOldest", []patch{
		{"stage/holder/victims.go", "if bytes < s.bytes {", "if true {"},
	}},
	{"the oldest yields", "TestTheOldestYieldsToAStreamThatCannotFitBesideIt", []patch{
		{"stage/holder/victims.go", "if bytes < s.bytes {", "if false {"},
	}},
	{"time to move a dear victim", "TestStreamsThatDoNotFitTheirHeirMoveOnInTime", []patch{
		{"stage/holder/victims.go", "o.rebuild > dearRebuild && ", "false && "},
	}},
	{"move to a standby with room", "TestStreamsThatDoNotFitTheirHeirMoveOnInTime", []patch{
		{"gateway/steer/preemption.go", "!placement.HasRoom(p.holder, 0)", "false"},
	}},
	{"a drain beside a full peer", "TestADrainDoesNotWaitLongForAFullPeer", []patch{
		{"gateway/steer/preemption.go", "!p.holder.Leaving ||", "true ||"},
	}},
	{"overdue streams", "TestPreemptedStreamsGoOnBesideTheOldest", []patch{
		{"stage/holder/victims.go", "return o.served && s.waited", "return false && s.waited"},
	}},
	{"back of the line", "TestPreemptedStreamsGoOnBesideTheOldest", []patch{
		{"gateway/owner/preemption.go", "o.config.ClockStart+now", "g.born"},
	}},
	{"tokens repay a rebuild", "TestStreamsWithSlowRebuildsDoNotCrawl", []patch{
		{"stage/holder/preemption.go", "max(rebuild, s.prefill)", "rebuild"},
	}},
	{"move to room", "TestAStreamThatLacksMemoryMovesToANewPeer", []patch{
		{"gateway/steer/preemption.go", "p.current.LacksRoom()", "false"},
	}},
	{"victims with no token", "TestAFrozenGatewayKeepsNoMemoryFromAnOlderStream", []patch{
		{"stage/holder/preemption.go", "now >= b.vacateAt || ", ""},
	}},
	{"occupants that cannot grow", "TestAnOldStreamThatCannotGrowLetsYoungerOnesFinish", []patch{
		{"stage/holder/preemption.go", "if b.toldNoRoom {", "if false {"},
	}},
	{"stalled occupants", "TestAPromptThatIsHeldUpElsewhereGivesItsMemoryUp", []patch{
		{"stage/holder/victims.go", "o.leaving || o.stalled", "o.leaving"},
	}},
}
