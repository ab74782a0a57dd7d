package sim

var sizesMutants = []policyMutant{
	{"a window of two calls", "TestALongPromptFillsADevicesCalls", []patch{
		{"stage/holder/reading.go", "twoCalls > window {", "false {"},
	}},
	{"waiting for a call's inputs", "TestALongPromptFillsADevicesCalls", []patch{
		{"stage/schedule/prompts.go", "case waiting > 1 ||", "case waiting > 0 ||"},
	}},
}
