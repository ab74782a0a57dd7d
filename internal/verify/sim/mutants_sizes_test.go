package sim

var sizesMutants = []policyMutant{
	{"a window of two calls", "TestALongPromptFillsADevicesCalls", []patch{
		{"stage/holder/reading.go", "twoCalls > window {", "false {"},
	}},
	{"large exports between calls", "TestACopyKeepsUpBetweenLongCalls", []patch{
		{"stage/schedule/transfers.go", ", betweenCalls) /", ", 0*betweenCalls) /"},
	}},
	{"waiting for a call's inputs", "TestALongPromptFillsADevicesCalls", []patch{
		{"stage/schedule/prompts.go", "case waiting > 1 ||", "case waiting > 0 ||"},
	}},
}
