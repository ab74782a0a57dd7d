package sim

var tiersMutants = []policyMutant{
	{"batch work is evicted at once", "TestAStandardStreamWaitsForNoBatchMemory", []patch{
		{"stage/holder/batch.go", "h.memory.batch.claimed == 0 || h.free() >= bytes", "true"},
	}},
	{"unused claims are lent", "TestUnsentBatchOutputsBlockNoStandardRequest", []patch{
		{"stage/holder/memory.go", "h.lendUnused(bytes, now)", ""},
	}},
	{"a stalled stream makes way for results", "TestBatchResultsDoNotHoldAnOnlyReplicaWhoseDrainHasTimedOut", []patch{
		{"stage/holder/victims.go", "case s.holdsUpSource &&", "case false &&"},
	}},
	{"a return takes kept results over", "TestAPreemptedStreamReturnsToTheResultThatItsHolderKept", []patch{
		{"stage/holder/reuse.go", "h.keptForReturn(m)", "nil"},
	}},
	{"a pause ends a slice", "TestAPausedPromptStopsInTheMiddleOfASlice", []patch{
		{"stage/holder/verbs.go", "b.computable()-position", "b.in.Cursor-position"},
	}},
	{"a seal waits for its inputs' use", "TestAResultIsNotDroppedWithItsReader", []patch{
		{"stage/holder/reading.go", "b.settled() < m.At", "b.in.Cursor < m.At"},
	}},
	{"no return to a newcomer", "TestAWaitingStreamDoesNotRunBesideItsResumeOnNewHolders", []patch{
		{"gateway/placement/batch.go", "now-h.ServingSince < hangUpTime", "false"},
	}},
	{"batch work goes last", "TestBatchWorkDelaysNoFirstTokenAndIsNotScaledOn", []patch{
		{"stage/schedule/schedule.go", "b.Tier() == wire.Batch", "false"},
	}},
	{"batch work has its own accounts", "TestBatchWorkDelaysNoFirstTokenAndIsNotScaledOn", []patch{
		{"gateway/steer/tiers.go", "if batch {", "if false {"},
	}},
	{"batch work has the kept room", "TestBatchWorkInTheKeptRoomAddsNothingToAZonesLoss", []patch{
		{"gateway/placement/batch.go", "= 0.88, 0.94", "= 0.5, 0.5"},
	}},
	{"admission ignores batch work", "TestBatchWorkInTheKeptRoomAddsNothingToAZonesLoss", []patch{
		{"gateway/placement/holder.go", "-h.Report.Batch.Live", ""},
	}},
	{"priority prompts pass", "TestPriorityGoesFirstInAnOverload", []patch{
		{"stage/schedule/prompts.go", "b.Tier() == wire.Priority", "false"},
	}},
	{"priority is refused last", "TestPriorityGoesFirstInAnOverload", []patch{
		{"gateway/steer/tiers.go", "(1 + leeway) / 2", "leeway / 2"},
	}},
	{"priority keeps its memory", "TestAnOlderStandardStreamIsPreemptedBeforeAPriorityOne", []patch{
		{"gateway/owner/tiers.go", "time.Hour", "0"},
	}},
}
