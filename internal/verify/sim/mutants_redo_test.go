package sim

// Without these rules, work is done again in ways that the checker excuses.
var redoMutants = []policyMutant{
	{"flush before a halting stage leaves", "TestTimedOutDrainsWithNoPeerWasteNoOutput", []patch{
		{"gateway/owner/halt.go", " && b.generation.in.Cursor >= b.final", ""},
	}},
	{"flush before its heir takes over", "TestAStageUsesWhatItHasTakenBeforeItHandsBack", []patch{
		{"gateway/owner/halt.go", "return b.peer.halting && ", "return false && "},
	}},
	{"flush of a source that has left", "TestAHaltingStageUsesWhatAnEarlierSourceLeftIt", []patch{
		{"gateway/owner/halt.go", "g.in.Cursor < earlier.resume", "false"},
	}},
	{"results, not inputs, decide a search", "TestAResumePrefersAResultToAnInputThatWasNeverRun", []patch{
		{"stage/holder/stored.go", "b.makers, b.computed()", "b.makers, b.received()"},
	}},
	{"a stale gateway leaves a resume to others", "TestAGatewayWithNoDirectoryLeavesAResumeToOneThatKnowsItsStage", []patch{
		{"gateway/steer/stale.go", "now-first >= othersTime", "now >= first"},
	}},
	{"notes at the first stage", "TestAResumeOfAnInexactModelWithNotesRedoesNoStep", []patch{
		{"wire/notes.go", "spec.Inexact && stage == 0", "false"},
	}},
	{"word that an owner has relaunched", "TestADrainHandsOnWhatAWokenGatewayHasLeft", []patch{
		{"stage/holder/absence.go", "m.Relaunched && ", "false && "},
	}},
	{"the request of results that were handed on", "TestResultsThatWereHandedOnAreRefilledWithTheRequestsSampling", []patch{
		{"stage/holder/remnants.go", "b.setRequest(m)", "b.setFields(m.Sampling.Fields)"},
	}},
	{"a copy that is further decides a search", "TestAResumePrefersACopyThatIsFurtherToAHolderThatWasLeft", []patch{
		{"gateway/steer/search.go", "max(a.Length, seen)-max(than.Length, seen)", "seen-seen"},
	}},
	{"every copy of a reader sets the resume point", "TestACopyThatIsAheadOfItsHeirCountsAsAReader", []patch{
		{"gateway/owner/repair.go", ", next.survived", ""},
	}},
	{"an empty heir loses a search", "TestAResumeLeavesAnHeirThatNeverHadAnInput", []patch{
		{"gateway/steer/search.go", "if pending.knowsResults(stage) &&", "if !g.Seeks(stage) &&"},
	}},
	{"halting together", "TestTimedOutDrainsWithNoPeerWasteNoOutput", []patch{
		{"gateway/owner/halt.go", "earlier.peer.draining && ", "false && "},
	}},
}
