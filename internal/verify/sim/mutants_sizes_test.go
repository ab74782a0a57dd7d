package sim

var sizesMutants = []policyMutant{
	{"a window of two calls", "TestALongPromptFillsADevicesCalls", []patch{
		{"stage/holder/reading.go", "twoCalls > window {", "false {"},
	}},
	{"large exports between calls", "TestACopyKeepsUpBetweenLongCalls", []patch{
		{"stage/schedule/transfers.go", ", betweenCalls) /", ", 0*betweenCalls) /"},
	}},
	{"a rate that climbs", "TestACopyIsRemadeBesideTheCallsAtTheNetworksRate", []patch{
		{"base/pace/rate.go", "r.BytesPerSecond()*climb,", "r.BytesPerSecond(),"},
	}},
	{"a window that is earned", "TestACopyIsRemadeBesideTheCallsAtTheNetworksRate", []patch{
		{"stage/holder/grants.go", "w.earned.Confirm(bytes,", "w.earned.Confirm(0,"},
	}},
	{"transfers beside calls", "TestACopyIsRemadeBesideTheCallsAtTheNetworksRate", []patch{
		{"stage/schedule/schedule.go", "overlaps: c.Overlaps, mayOverlap: c.Overlaps,", ""},
	}},
	{"turns between watched calls", "TestAPromptThatHasLostAHolderIsStillCopied", []patch{
		{"stage/schedule/schedule.go", " && !s.holder.Job().Watched()", ""},
	}},
	{"a new standby is excused its start", "TestAnHeirsPromptGoesOnWhileItsNewStandbyGains", []patch{
		{"stage/holder/scheduler.go", "max(f.levelAt-b.released, 0)", "0"},
	}},
	{"costs from the warm-up", "TestAColdPipelineSoonFillsItsCalls", []patch{
		{"stage/schedule/cost.go", "tried >= 2", "tried < 0"},
	}},
	{"level standbys", "TestTheHeirsOfADeviceComputeNothingAgain", []patch{
		{"stage/schedule/transfers.go", "min(v.Lag, s.leastLag())", "min(v.Lag, piece)"},
	}},
	{"a failure waits for the other job", "TestAnExportThatFailsBesideACallRedoesNoStep", []patch{
		{"stage/holder/side.go", "if job.failed() && h.otherThan", "if false && h.otherThan"},
	}},
	{"a held export of a spoilt state is withdrawn", "TestAStateThatACallSpoilsIsNotExportedAfterIt", []patch{
		{"stage/holder/job.go", "job.withdrawSpoilt()", ""},
	}},
	{"waiting for a call's inputs", "TestALongPromptFillsADevicesCalls", []patch{
		{"stage/schedule/prompts.go", "case waiting > 1 ||", "case waiting > 0 ||"},
	}},
}
