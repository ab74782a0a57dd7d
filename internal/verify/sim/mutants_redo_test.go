package sim

// Without these rules, work is done again in ways that the checker excuses.
var redoMutants = []policyMutant{
	{"flush before a halting stage leaves", "TestTimedOutDrainsWithNoPeerWasteNoOutput", []patch{
		{"gateway/owner/halt.go", " && b.generation.in.Cursor >= b.final", ""},
	}},
	{"a halt's wait for a resume", "TestAHaltStaysForResultsThatAreTooLargeToLeave", []patch{
		{"stage/holder/halt.go", "return now < b.flush.staysUntil", "return false"},
	}},
	{"deposits for the next holder", "TestResultsOutliveTheOnlyReplica", []patch{
		{"gateway/owner/halt.go", "o.passDeposits(p, now)", ""},
	}},
	{"deposits go with a resume", "TestAResumeTakesDepositedResultsAlong", []patch{
		{"gateway/owner/binding.go", "o.giveDeposits(g, p, m.Limit, now)", ""},
	}},
	{"a convicted machine's tokens are computed again", "TestAResumeGetsNoTokenOfAConvictedMachine", []patch{
		{"gateway/owner/transcripts.go", " && !o.anyConvicted(t.Makers...)", ""},
	}},
	{"a stage's own tokens pass every stage", "TestAResumeGetsNoTokenOfAConvictedMachine", []patch{
		{"gateway/owner/transcripts.go", "|| t.Signed && !o.anyConvicted", "|| !o.anyConvicted"},
	}},
	{"tokens from a stream that never came to rest", "TestMissedTokensComeTogether", []patch{
		{"stage/holder/reuse.go", "h.sendTokens(o, m.Generation, b, m.Known)", ""},
	}},
	{"a cut stream comes to rest", "TestAFloodOfHangUpsGetsNoRequestRefused", []patch{
		{"gateway/owner/verbs.go", "case hungUp && g.mayRest():", "case false:"},
	}},
	{"a stream that starts again searches", "TestAStreamThatStartsAgainFindsItsResults", []patch{
		{"gateway/owner/owner.go", "g.seekAgain()", ""},
	}},
	{"use of a halting stage's outputs before its heir takes over", "TestAStageUsesWhatItHasTakenBeforeItHandsBack", []patch{
		{"stage/holder/reading.go", "b.settled() < m.At", "b.in.Cursor < m.At"},
	}},
	{"flush of a source that has left", "TestAHaltingStageUsesWhatAKilledSourceHadDelivered", []patch{
		{"gateway/owner/halt.go", "g.in.Cursor < earlier.resume", "false"},
	}},
	{"results, not inputs, decide a search", "TestAResumePrefersAResultToAnInputThatWasNeverRun", []patch{
		{"stage/holder/stored.go", "b.makers, b.computed()", "b.makers, b.received()"},
	}},
	{"introductions", "TestAGatewayWithNoDirectoryFindsAStageThatHasJoinedSince", []patch{
		{"stage/holder/reuse.go", "h.introduce(o, m.Viewed)", ""},
	}},
	{"the view replaces hearsay", "TestAGatewayForgetsAStageThatTheDirectoryDoesNotConfirm", []patch{
		{"gateway/steer/introductions.go", "s.unlist(hearsayName(stage))", ""},
	}},
	{"a search waits for the verdict", "TestAResumeWaitsForTheLinkThatComesBackLast", []patch{
		{"gateway/health/sought.go", "h.Verdict == Gone", "h.Verdict >= Unreachable"},
	}},
	{"a verdict needs fresh witnesses", "TestAResumeFindsTheResultsOfAHolderThatHasReturned", []patch{
		{"gateway/health/sought.go", " && d.judgedAt < h.standsUntil", ""},
	}},
	{"a resume waits only for its own cell", "TestAResumeDoesNotWaitForTheHoldersOfAnotherResumesCell", []patch{
		{"gateway/steer/questions.go", "if pending.atHome {", "if false {"},
	}},
	{"witnesses renew a verdict", "TestAResumeDoesNotWaitForHoldersThatWereGivenUp", []patch{
		{"gateway/health/absence.go", "d.askAboutAbsent(r, now)", ""},
	}},
	{"a search has silence judged", "TestASearchForMovedStateHasASilentHolderJudged", []patch{
		{"gateway/health/sought.go", "return h.sought || ", "return "},
	}},
	{"jurors from other cells", "TestAStageOfASmallCellOutlastsTheDirectoryAndAGateway", []patch{
		{"gateway/steer/introductions.go", "s.introduceJurors(used, now)", ""},
	}},
	{"a gateway's own jury is no witness", "TestLongCutOfALoneGatewaysSharedMachineCostsNoStageItsWork", []patch{
		{"gateway/health/touch.go", "2*beside > len(d.gateways)+1", "beside < 0"},
	}},
	{"a lasting memory of departures", "TestManyGatewaysDoNotPassAClientRound", []patch{
		{"gateway/steer/cutoff.go", "g.Resumes() || ", ""},
	}},
	{"every holder is waited for", "TestAResumeWaitsForAnHeirThatItsClientNeverHeardOf", []patch{
		{"gateway/steer/questions.go", "if s.health.Absent(h) {", "if h.Verdict >= health.Suspect {"},
	}},
	{"a handover before a lease ends", "TestAStageHandsItsWorkOverBeforeItsLeaseRunsOut", []patch{
		{"gateway/health/lapsing.go", "h.Report.Lapsing", "false"},
	}},
	{"the jury comes before a handover", "TestTheOutageOfASlowDirectoryMovesNoWork", []patch{
		{"stage/holder/report.go", "h.links.NearlyLapsed(now)", "h.links.Lapsing(now)"},
	}},
	{"a question about a neighbour", "TestAnExitBehindACutLinkCostsItsNeighboursNoWork", []patch{
		{"gateway/health/witnesses.go", " && findingOf(q.beside) != link.Reached", ""},
	}},
	{"introductions of guests", "TestAResumeAsksTheGuestOfAnotherGateway", []patch{
		{"wire/introductions.go", " || Ungranted(epoch)", ""},
	}},
	{"notes at the stages", "TestAResumeOfAnInexactModelWithNotesRedoesNoStep", []patch{
		{"wire/notes.go", "return spec.Inexact }", "return false }"},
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
