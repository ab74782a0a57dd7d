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
	{"room for a loss", "TestAFullFleetAbsorbsItsLargestLoss", []patch{
		{"gateway/placement/headroom.go", "room.capacity.minus(lost)", "room.capacity"},
	}},
	{"growth of long answers", "TestAdmissionForeseesLongAnswers", []patch{
		{"gateway/steer/forecast.go", "length+(length-p.prompt)/2", "length"},
	}},
	{"replicas by place", "TestAZonesLossLeavesMostStreamsAlone", []patch{
		{"gateway/placement/fleet.go", "if !f.ByName {", "if false {"},
	}},
	{"claims", "TestManyGatewaysAdmitAsManyPromptsAsOne", []patch{
		{"gateway/placement/claims.go", "if gateways == 1 ||", "if gateways > 0 ||"},
	}},
	{"fresh reports for a claim", "TestOnlyOneGatewayGivesTheLastPlaceAway", []patch{
		{"gateway/placement/claims.go", "slices.Clone(column)", "nil"},
	}},
	{"a turn waits for its copy", "TestATurnIsAcceptedOnceItsCachedPrefixHasACopy", []patch{
		{"gateway/steer/turns.go", "if chunks == 0 ||", "if chunks >= 0 ||"},
	}},
	{"gaps at survivors", "TestGatewaysShareTheRoomInABurst", []patch{
		{"gateway/placement/headroom.go", " - r.gaps(bytes)", ""},
	}},
	{"other gateways' bursts", "TestGatewaysShareTheRoomInABurst", []patch{
		{"gateway/placement/headroom.go", "case room.added > 0 &&", "case false &&"},
	}},
	{"speeds", "TestASlowMachineDoesNotSlowTheFleet", []patch{
		{"gateway/placement/speed.go", "sameSpeed = 1.2", "sameSpeed = 100"},
	}},
	{"costs through an outage", "TestAnOutageLeavesTheReplicasNeeded", []patch{
		{"gateway/placement/scaling.go", "if len(measured) == 0 {", "if false {"},
	}},
	{"a new key's share", "TestAKeyHasItsShareFromItsFirstRequest", []patch{
		{"gateway/steer/admission.go", "r.Contested || ", ""},
	}},
	{"shares", "TestKeyThatFloodsLeavesAnotherItsShare", []patch{
		{"gateway/steer/shares.go", "if had >= s.most {", "if true {"},
	}},
}
