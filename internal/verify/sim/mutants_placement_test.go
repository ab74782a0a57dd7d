package sim

var placementMutants = []policyMutant{
	{"slow start", "TestNewcomerIsNotRushed", []patch{
		{"gateway/placement/holder.go", "cold*f.usualLoad", "cold*0"},
	}},
	{"crowded machines", "TestJoinDelaysNobody", []patch{
		{"gateway/placement/route.go", "max(drained(h, r.Backlog, now), crowding)", "drained(h, r.Backlog, now)"},
	}},
	{"admission", "TestOverloadKeepsGoodputAndSpeed", []patch{
		{"gateway/placement/admission.go", "case request.Accepted:", "case true:"},
	}},
	{"short prompts' part", "TestShortPromptsPassOverdueLongOnes", []patch{
		{"stage/schedule/prompts.go", " && l.owed <= 0", ""},
	}},
	{"patience of long prompts", "TestShortPromptsPassOverdueLongOnes", []patch{
		{"gateway/placement/admission.go", "longPatience = 2", "longPatience = 0"},
	}},
	{"prompts in order in an overload", "TestLongPromptsKeepTheirShareOfAnOverload", []patch{
		{"stage/schedule/prompts.go", "s.backlog.pressure()", "0"},
	}},
	{"standing queue", "TestLongPromptsKeepTheirShareOfAnOverload", []patch{
		{"stage/schedule/backlog.go", "goal = l.waits[0]", "goal = 0"},
	}},
	{"spare memory", "TestOverloadLeavesMemoryForAModestKey", []patch{
		{"gateway/placement/admission.go", "spareMemory = 0.1", "spareMemory = 0.0"},
	}},
	{"shares", "TestKeyThatFloodsLeavesAnotherItsShare", []patch{
		{"gateway/steer/shares.go", "if had >= s.most {", "if true {"},
	}},
}
