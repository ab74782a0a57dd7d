package sim

import (
	"slices"
	"testing"
)

// seededTests catch their mutants only with the seeds that they name. Any change of timing gives a seed
// another history, so such a mutant can survive a change that has nothing to do with it.
var seededTests = []string{
	"TestABystanderOutlastsSeveralBadRequests",
	"TestAConvictionRepeatsNoEarlierStepOfAPromptThatBeganFromState",
	"TestADrainDoesNotWaitLongForAFullPeer",
	"TestADrainHandsOnWhatAWokenGatewayHasLeft",
	"TestAFlawThatTheFirstInputMissesIsOutvoted",
	"TestAGatewayBecomesAGuestOnceTheFleetHasCaughtUp",
	"TestAGatewayThatIsCutOffWithItsStagesStopsAndSendsItsClientsAway",
	"TestAGatewayThatOutlastsItsLeaseGoesOnAsAGuest",
	"TestAGatewayThatPausesWaitsWhileTheFleetIsBehind",
	"TestAHiccupAtTheEndOfAGatewaysCutCostsNoWork",
	"TestAHolderKeepsItsWorkWhenASecondClusterHasItsName",
	"TestAKeyHasItsShareFromItsFirstRequest",
	"TestAMachineThatFailsOnItsOwnDraftLeavesAPageForItsRestart",
	"TestANewPageConvictsNobodyBeforeBothSidesHaveRepeatedOldOnes",
	"TestAPausePastTheLeaseIsFencedWithNoDirectory",
	"TestAPromptThatEndsEnginesOneCallLateHasEightTries",
	"TestARebuildLeavesAMachineThatWasLostToo",
	"TestARequestWhoseSlowCallHasReturnedIsNoSuspect",
	"TestARetryDuringTheLastTryGetsNoFifthProcess",
	"TestAStageUsesWhatItHasTakenBeforeItHandsBack",
	"TestAStallOfAllGatewaysWithNoDirectoryRedoesNoStep",
	"TestAStarvedMajorityLosesItsWork",
	"TestAStreamOutlivesAnHeirThatComputesWrongly",
	"TestATokenThatOnlyACopyHadKeepsItsNote",
	"TestAZoneThatIsCutOffWithItsGatewayEndsItsStepsInTime",
	"TestAnHeirWithNoRoomKeepsItsStateAndItsPlace",
	"TestCopiesLeaveTheCableToTokens",
	"TestCopiesOfABadPromptEndFourProcessesInAll",
	"TestErrorsThatNoOnePositionExplainsEndNoRequest",
	"TestFailingMachineIsLeftWithoutCopying",
	"TestFlappingCableOfASharedMachineCostsNoStageItsWork",
	"TestGatewaysDoNotPassAClientRoundForEver",
	"TestGatewaysWaitForJuriesThatAreOnlyLate",
	"TestLargeStateIsCopiedInSpareTimeAndPromptsDoNotWaitForThat",
	"TestLateWitnessesStartFewRebuilds",
	"TestLongAnswersThatOutgrowAStageWaitUnderFiveSeconds",
	"TestLossyNetworkCausesNoFailover",
	"TestManyGatewaysDoNotPassAClientRound",
	"TestNearlyIdleGatewayFindsWitnessesAmongTheSurvivors",
	"TestNoNameIsFreedWhileAVoucherRuns",
	"TestNoNewConnectionCostsAJurorItsSeat",
	"TestNoRebuildStartsWhileAnotherMayHaveEndedItsHolder",
	"TestOverfilledFleetsKeepThePromise",
	"TestPagesThatAMachineWroteAfterItWentWrongBindNoSuccessor",
	"TestProcessesRestartWithNoDirectory",
	"TestRestartsOfMostGatewaysWithNoDirectoryRedoNoStep",
	"TestResultsThatWereHandedOnAreRefilledWithTheRequestsSampling",
	"TestSevenLostMachinesEndNoRequest",
	"TestSixLostReplicasEndNoRequest",
	"TestSlowCopiesLeaveTimeForPrompts",
	"TestStateThatCannotBeCopiedEndsAtMostSixProcesses",
	"TestTheElderOfTwoMachinesWinsATieOnAPageOfEither",
	"TestTheLastGatewayGoesOnWithItsStreamsAndNoDirectory",
	"TestTheNextTurnGoesToTheStandbysOfLostHolders",
	"TestTheYoungestOfAllGatewaysIsPreemptedAtEveryStage",
	"TestThreeCrashesBarAPromptAtEveryGateway",
	"TestThrottlingEveryMachineMovesLittleWork",
	"TestTimedOutDrainsWithNoPeerWasteNoOutput",
	"TestTroubleOfTheWholeFleetEvictsNobodyAndPasses",
}

func (m policyMutant) seeded() bool { return slices.Contains(seededTests, m.test) }

// TestMutantsThatNeedChosenSeeds is [TestMutantsOfThePolicy] for those. It runs before a release, and not for each change.
func TestMutantsThatNeedChosenSeeds(t *testing.T) {
	tryPolicyMutants(t, policyMutant.seeded)
}
