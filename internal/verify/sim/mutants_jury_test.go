package sim

// Each rule of package jury. Seeds seldom line up the few ticks in which most of them matter, so scripts catch those.
var juryMutants = []policyMutant{
	{"replacing dead jurors", "TestDeadJurorsAreReplaced", []patch{
		{"jury/selection.go", "c.seat(r.misses)", "c.seat(func(*contact) bool { return false })"},
	}},
	{"a roll call outlasts its connection", "TestNoNewConnectionCostsAJurorItsSeat", []patch{
		{"jury/holder.go", "if c.rollCall.awaits(", "if false && c.rollCall.awaits("},
	}},
	{"no dial of a juror that is only behind", "TestAJurorThatIsOnlyBehindIsNotDialed", []patch{
		{"jury/holder.go", "> rollCallEvery", ">= 0"},
	}},
	{"asking a bare majority", "TestAsksThinOutWhenJurorsAreLate", []patch{
		{"jury/holder.go", "min(len(ready), majority(jury.Jurors))", ""},
	}},
	{"asking jurors in turn", "TestAMarkedHolderOutlastsAnyTwoOfItsJurors", []patch{
		{"jury/holder.go", "cmp.Compare(a.asked, b.asked)", "cmp.Compare(b.asked, a.asked)"},
	}},
	{"time for a slow directory", "TestADirectoryThatIsOnlySlowBringsFewAsks", []patch{
		{"jury/holder.go", "+c.tenure.slowness(now)", ""},
	}},
	{"a roll call that lasts while answers come", "TestJurorsKeepTheirSeatsIfAllAreLate", []patch{
		{"jury/holder.go", "c.rollCall.quiet = 0", ""},
	}},
	{"no haste when a juror goes to another cell", "TestNewCellsChangeJuriesSeldomAndNotAtOnce", []patch{
		{"jury/holder.go", "!goodbye || s.PeerRetired()", "true"},
	}},
	{"haste when a juror leaves", "TestAGatewayThatLeavesLosesItsSeatsAtOnce", []patch{
		{"jury/holder.go", " || s.PeerRetired()", ""},
	}},
	{"requests wait through a brief lapse", "TestABriefLapseRefusesNoRequest", []patch{
		{"gateway/health/reach.go", "< renewalGap", "< 0"},
	}},
	{"asking the jury", "TestNoClientNoticesThatTheDirectoryIsAway", []patch{
		{"jury/court.go", "c.askIfLate(now)", "c.askAt = clock.Never"},
	}},
	{"a majority of vouchers", "TestEveryPartitionLeavesANameWithTheRightHolder", []patch{
		{"jury/tenure.go", "needed := majority(p.Jurors)", "needed := max(majority(p.Jurors)-1, 1)"},
	}},
	{"vouchers count from the asking", "TestNoNameIsFreedWhileAVoucherRuns", []patch{
		{"jury/tenure.go", "max(p.vouched[seat], askedAt)", "now"},
	}},
	{"no voucher counts after a pause", "TestAPausePastTheLeaseIsFencedWithNoDirectory", []patch{
		{"jury/holder.go", "c.mayAsk(now) && c.tenure.takeVoucher", "c.tenure.takeVoucher"},
	}},
	{"asking on through a lapse", "TestAStallOfAllGatewaysWithNoDirectoryRedoesNoStep", []patch{
		{"jury/holder.go", "c.askingUntil = now + 2*c.askEvery()", ""},
	}},
	{"a stage outlasts its jury", "TestRestartsOfMostGatewaysWithNoDirectoryRedoNoStep", []patch{
		{"jury/guests.go", "return isStage && ", "return false && isStage && "},
	}},
	{"but not its own pause", "TestAStageThatOutlastsItsLeaseServesAgainAsANewInstance", []patch{
		{"jury/guests.go", " && now < c.askingUntil", ""},
	}},
	{"a voucher invites", "TestStagesThatLoseTheirJuryGoOnAtOnceIfAJurorDoes", []patch{
		{"jury/court.go", "c.ridesOut(now)", "false"},
	}},
	{"a juror that starts anew calls its holders", "TestAGatewayThatBecomesAGuestKeepsItsSeats", []patch{
		{"jury/juror.go", "e.asked = true", "_ = e"},
	}},
	{"following a holder to its guest's name", "TestRestartsOfMostGatewaysWithNoDirectoryRedoNoStep", []patch{
		{"jury/court.go", "c.welcomeRenamed(now)", ""}, {"gateway/steer/view.go", "return !works || ", "return true || !works || "},
	}},
	{"the ride-out time", "TestAJuryExtendsALeaseForSixHoursAndNoLonger", []patch{
		{"jury/tenure.go", "clock.Shorten(RideOut)", "RideOut"},
	}},
	{"enough acknowledgements", "TestEveryPartitionLeavesANameWithTheRightHolder", []patch{
		{"jury/jury.go", "-acknowledged < majority", "-acknowledged <= majority"},
	}},
	{"acknowledging after the last voucher", "TestNoNameIsFreedWhileAVoucherRuns", []patch{
		{"jury/juror.go", "return c.juror.byKey[mark.Key]", "return 0"},
	}},
	{"an acknowledgement is final", "TestAJurorThatHasGivenItsWordVouchesNoMore", []patch{
		{"jury/juror.go", "j.refused[e.mark.Key] = now", ""},
	}},
	{"acknowledging at all", "TestADeadHoldersNameComesFreeInALease", []patch{
		{"jury/juror.go", "c.config.Acknowledge(due)", ""},
	}},
	{"the new jury in a change", "TestAChangeOfJuryNeedsBoth", []patch{
		{"jury/tenure.go", "min(end, p.extendsTo(t.length))", "min(end, t.panels[0].extendsTo(t.length))"},
	}},
	{"the old jury in a change", "TestAChangeOfJuryNeedsBoth", []patch{
		{"jury/tenure.go", "append(t.panels, panel{", "append(t.panels[:0], panel{"},
	}},
	{"only a running lease clears a mark", "TestAMarkedHolderThatHasLapsedNeverReturns", []patch{
		{"jury/tenure.go", "lapsed := now >= t.end;", "lapsed := false;"},
	}},
	{"answering for a juror that has exited", "TestAWholeClusterServesAgainAsSoonAsItsLeasesHaveEnded", []patch{
		{"jury/juror.go", "max(since+mark.Lease, ", "max(since, clock.Never, "},
	}},
	{"waiting for its vouchers", "TestNoNameIsFreedWhileAVoucherRuns", []patch{
		{"jury/juror.go", "max(since+mark.Lease, ", "max(since, "},
	}},
	{"keeping holders that prove their leases", "TestNoClientNoticesThatTheDirectoryIsAway", []patch{
		{"jury/docket.go", "s.Proven(now)", "false"},
	}},
	{"no voucher for a holder with a successor", "TestASecondHolderEndsTheFirstOnceJurorsSeeIt", []patch{
		{"jury/juror.go", " || c.docket.hasSuccessor(holder)", ""},
	}},
	{"a second cluster waits for the fleet", "TestASecondClusterGetsNoWorkUntilTheFleetHasJoinedIt", []patch{
		{"jury/arrivals.go", "!d.keepsForgotten(change.Epoch.Incarnation)", "true"},
	}},
	{"keeping a holder whose name a second cluster has", "TestAHolderKeepsItsWorkWhenASecondClusterHasItsName", []patch{
		{"jury/arrivals.go", "old = nil", ""},
	}},
	{"a guest's pause is fenced", "TestAStageThatOutlastsItsLeaseServesAgainAsANewInstance", []patch{
		{"jury/guests.go", "t == nil || !c.links.Leased(now)", "t == nil"},
	}},
	{"no guest drops work", "TestAStageKeepsItsWorkThoughItIsInvited", []patch{
		{"jury/guests.go", " && mayStartAnew(now)", ""},
	}},
	{"unless it has paused, and the directory stays away", "TestStreamsOutlastAPauseOfAWholeStageWithNoDirectory", []patch{
		{"jury/guests.go", "if c.wokeInVain(now) {", "if false {"},
	}},
	{"a gateway with no lease becomes a guest", "TestAFleetThatHasLapsedServesAgainWithNoDirectory", []patch{
		{"jury/guests.go", "> c.askEvery()", "> RideOut"},
	}},
	{"but not while its jury is only late", "TestGatewaysWaitForJuriesThatAreOnlyLate", []patch{
		{"jury/guests.go", " && !c.juryIsOnlyLate(now)", ""},
	}},
	{"nor while the fleet is behind", "TestAGatewayThatPausesWaitsWhileTheFleetIsBehind", []patch{
		{"gateway/steer/stake.go", "!s.health.FleetIsBehind(now)", "true"},
	}},
	{"which ends with its queues", "TestAGatewayBecomesAGuestOnceTheFleetHasCaughtUp", []patch{
		{"gateway/health/lapsing.go", "min(usual, longest)", "usual"},
	}},
	{"it takes its streams along", "TestAGatewayThatOutlastsItsLeaseGoesOnAsAGuest", []patch{
		{"gateway/steer/stake.go", "if s.health", "if false && s.health"},
	}},
	{"unless its stages have lapsed too", "TestALoneGatewayWithWorkWaitsForTheDirectory", []patch{
		{"gateway/steer/stake.go", "if s.health", "if true || s.health"},
	}},
	{"later work holds no lapsed stage", "TestResumesKeepNoStageFromBecomingAGuest", []patch{
		{"stage/holder/stake.go", " && o.boundAt < leaseEnd", " && leaseEnd != 0"},
	}},
	{"a gateway that is cut off is no guest", "TestAGatewayThatIsCutOffDoesNotBecomeAGuest", []patch{
		{"gateway/steer/stake.go", " && !s.health.CutOff()", ""},
	}},
	{"a guest takes its predecessor's place", "TestProcessesRestartWithNoDirectory", []patch{
		{"jury/guests.go", "d.byAddress[guest.Address]", "[]*entry{}"},
	}},
	{"remembering where stages were", "TestAStageThatLeftBeforeTheOutageIsFoundAgain", []patch{
		{"gateway/steer/view.go", "v.noteVacancy(l)", ""},
	}},
	{"also across a restart", "TestARestartedGatewayFindsAGuestThatItsViewLacks", []patch{
		{"gateway/steer/vacancies.go", "s.view.vacate(lost)", "_ = lost"},
	}},
	{"a resume from guests goes to its last owner's cell", "TestAResumeFindsTheGuestsOfAnotherCell", []patch{
		{"gateway/steer/visits.go", "add((last.Cell() + distance) % c.Count())", ""},
	}},
	{"hearsay ends with no loss", "TestTheDirectorysReturnCostsNoHolderItsWork", []patch{
		{"gateway/steer/introductions.go", " && !wire.Ungranted(change.Epoch)", ""}, {"gateway/steer/introductions.go", "len(l.names) == 0 && ", "false && "},
	}},
	{"finding another gateway's guest", "TestAGatewayFindsAGuestOnceTheDirectoryIsBack", []patch{
		{"jury/guests.go", "vacancies = urgent", "return nil"},
	}},
	{"a gateway with no lease invites", "TestAGatewayThatWakesFindsTheGuestThatItMissed", []patch{
		{"jury/guests.go", "!leased && !c.Stranded(now)", "!leased"},
	}},
	{"also with batch work beyond a cut", "TestBatchWorkKeepsASideWithEveryStageDownOnlyWhileResultsLast", []patch{
		{"gateway/steer/stake.go", "silence < wire.ResultsTime+", "silence < wire.BatchPatience+"},
	}},
	{"but not while results are kept there", "TestBatchWorkKeepsASideWithEveryStageDownOnlyWhileResultsLast", []patch{
		{"gateway/steer/stake.go", "silence > health.CutOffTime", "false"},
	}},
	{"a stage that has lost its jury takes any invitation", "TestTheLastGatewayGoesOnWithItsStreamsAndNoDirectory", []patch{
		{"jury/guests.go", "return c.KeepsInstance(now) && c.Stranded(now)", "return false"},
	}},
	{"but making none", "TestAGatewayThatHasTheDirectoryMakesNoGuest", []patch{
		{"jury/guests.go", "if i.GuestsOnly {", "if false {"},
	}},
	{"and taking none of an old directory", "TestAGatewayOfANewDirectoryTakesNoGuestOfTheOld", []patch{
		{"jury/guests.go", " && c.links.Identity().Epoch.Incarnation == i.Incarnation", ""},
	}},
	{"inviting in turn", "TestAStageThatLeftBeforeTheOutageIsFoundAgain", []patch{
		{"jury/guests.go", "p.Address > c.guests.lastInvited", "true"},
	}},
	{"a saved view gives way to the directory's", "TestAGatewayDropsWhatItRecalledOnceTheDirectoryAnswers", []patch{
		{"jury/docket.go", "c.forgetRecalled(now)", ""},
	}},
	{"a guest outlasts a short cut", "TestAGatewayThatIsCutOffKeepsItsGuests", []patch{
		{"jury/docket.go", "e.unlisted() && late", "false && late"},
	}},
	{"reporting exits again", "TestAJurorThatExitedInAWipeKeepsNoNameReserved", []patch{
		{"jury/docket.go", "c.juror.repeatExitsFor(change.Name, now)", ""},
	}},
	{"a jury in the claim", "TestTheDirectoryGoesJustAsAGuestGetsItsName", []patch{
		{"jury/nominees.go", "if c.tenure == nil {", "if true {"},
	}},
	{"a jury for a name that is not listed yet", "TestAGuestGetsAJuryBeforeGatewaysSeeItsName", []patch{
		{"jury/guests.go", "d.instances[holder.Instance] > 0", "false"},
	}},
	{"every juror must find the directory", "TestADirectoryThatHasForgottenWaitsForTheFleet", []patch{
		{"jury/jury.go", "len(union(r.Awaited, r.Done)) == len(r.Done)", "len(r.Done) > 0"},
	}},
	{"reporting after the last voucher", "TestNoNameIsFreedWhileAVoucherRuns", []patch{
		{"jury/juror.go", " && !c.docket.keepsForgotten(j.present()) && j.reached(end, now)", ""},
	}},
	{"a report is final", "TestAJurorThatHasGivenItsWordVouchesNoMore", []patch{
		{"jury/juror.go", "if j.reported && ", "if false && "},
	}},
	{"a stage with no lease is silent", "TestAStageWhoseLeaseEndsUnannouncedIsReplaced", []patch{
		{"gateway/owner/peer.go", "p.link.Unleased(now)", "0"},
	}},
}
