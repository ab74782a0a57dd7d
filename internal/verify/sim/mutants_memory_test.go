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
		{"stage/holder/victims.go", "s.waited < o.timeToMove()", "false"},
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
		{"stage/holder/preemption.go", "o.cost(b.service.prefill)", "o.cost(0)"},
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
	{"a victim's state is saved", "TestLongAnswersThatOutgrowAStageWaitUnderFiveSeconds", []patch{
		{"stage/holder/cache.go", "h.saveVictim(b, m.Keys, now)", ""},
	}},
	{"a victim's answer is reused", "TestLongAnswersThatOutgrowAStageWaitUnderFiveSeconds", []patch{
		{"stage/holder/stored.go", "if m.Returns {", "if false {"},
	}},
	{"memory for a victim's last step", "TestLongAnswersThatOutgrowAStageWaitUnderFiveSeconds", []patch{
		{"stage/holder/victimsaves.go", "if b.log.Len() < b.target ||", "if true ||"},
	}},
	{"a victim returns to its state", "TestLongAnswersThatOutgrowAStageWaitUnderFiveSeconds", []patch{
		{"gateway/steer/admission.go", "s.findLeft(&request, g)", ""},
	}},
	{"stalled occupants", "TestAPromptThatIsHeldUpElsewhereGivesItsMemoryUp", []patch{
		{"stage/holder/victims.go", "o.leaving || o.stalled", "o.leaving"},
	}},
}
