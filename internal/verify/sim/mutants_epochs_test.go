package sim

import "fernhollow.example/baton/internal/verify/audit"

// The safeguards that keep a stage's epoch through a restart of its jury, and a guest from delivering an old epoch's results.
// Seeds seldom put them to the test, so each names a script.
var epochMutants = []struct {
	name, test string
	breaks     audit.Promise // or the words of the script's own failure
	patches    []patch
}{
	{"an heir vouches", "TestStagesKeepTheirNamesThroughARestartOfAllGatewaysWithNoDirectory", "a stage has lost its name", []patch{
		{"jury/heirs.go", "c.config.Claim(seat)", ""},
	}},
	{"a stage waits for heirs", "TestStagesKeepTheirNamesThroughARestartOfAllGatewaysWithNoDirectory", "a stage has lost its name", []patch{
		{"jury/heirs.go", "return !slices.Contains(jurors, host.ID) && ", "return false && "},
	}},
	{"an heir keeps its seat's acknowledgements", "TestAnHeirKeepsItsPredecessorsWord", "the name has two holders", []patch{
		{"jury/heirs.go", "j.refused[key] = now", "_ = key"},
	}},
	{"and its reports", "TestAnHeirKeepsItsPredecessorsWord", "the name has two holders", []patch{
		{"jury/heirs.go", " && (only == 0 || only == incarnation)", " && only|incarnation != 0"},
	}},
	{"an heir acknowledges after its last voucher", "TestAnHeirAcknowledgesOnlyOnceItsOwnVouchersHaveRunOut", "the name has two holders", []patch{
		{"jury/juror.go", "max(since+mark.Lease, c.juror.byKey[mark.Key])", "since + mark.Lease"},
	}},
	{"a guest withholds old results", "TestAGuestWithholdsAResultThatNobodyHasAccepted", audit.NoOldEpoch, []patch{
		{"jury/guests.go", "c.config.Stage.LeaveEpoch(now)", ""},
	}},
	{"until it has its name back", "TestAGuestDeliversItsOldResultsIfItsNameHadNoOtherHolder", "made no progress", []patch{
		{"stage/holder/epochs.go", "b.old.end = b.old.lost; ", ""},
	}},
	{"also if its jury had freed that", "TestAGuestDeliversItsOldResultsIfNobodyTookItsFreedName", "made no progress", []patch{
		{"jury/jury.go", "RegainTime = 90", "RegainTime = 0"},
	}},
	{"but only those of its last name", "TestAStreamFailsAndRepeatsNoStepIfItsGuestsNameHadASuccessor", "want some of each kind", []patch{
		{"stage/holder/epochs.go", "lost: min(b.oldEnd(), end)", "lost: 0"},
	}},
	{"results on their way are thrown away", "TestAResultThatIsStillOnItsWayDoesNotOutlastItsEpoch", audit.NoOldEpoch, []patch{
		{"jury/guests.go", "c.links.Disown()", ""},
	}},
	{"a guest gives up its permits", "TestAGuestStartsNoStepUntilItsOwnerHasHeardOfIt", "it has stepped unheard", []patch{
		{"stage/holder/epochs.go", "o.until = min(o.until, now)", "_ = o"},
	}},
	{"and those on their way", "TestAGuestStartsNoStepUntilItsOwnerHasHeardOfIt", "it has stepped unheard", []patch{
		{"stage/holder/owners.go", "o.link.KnowsOfLoss()", "true"},
	}},
	{"a guest refills old outputs", "TestAGuestComputesOldOutputsAgainForANewReader", "made no progress", []patch{
		{"stage/holder/epochs.go", "max(h.logStart(b), b.oldEnd())", "h.logStart(b)"},
	}},
	{"a successor's claim ends the memory of a freed name", "TestAStreamFailsAndRepeatsNoStepIfItsGuestsNameHadASuccessor", audit.NoOldEpoch, []patch{
		{"verify/sim/directory.go", "all[len(all)-1] == l && ", "len(all) > 0 && "},
	}},
}
