package control

import (
	"errors"
	"testing"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/verify/known"
)

// Host a is to be cordoned. Only the gateway on b, which is cordoned already, can use the peer of its stage.
func TestKnownACordonedGatewayVouchesForAStage(t *testing.T) {
	controls := Controls{Serial: 1, Cordons: []Place{{Host: "b"}}}
	census := Census{question: Question{Place: Place{Host: "a"}, Controls: controls}, Usable: map[string]bool{}}
	for _, host := range []string{"b", "c"} {
		gateway := directory.Record{Meta: roster.Info{Role: roster.Gateway, Host: host}.Encode()}
		census.add(reply{Answer: Answer{Controls: controls, Usable: map[string]bool{"peer": host == "b"}}, from: gateway}, true)
	}
	var verdict error
	if census.Usable["peer"] {
		verdict = errors.New("the peer counts, though no gateway that takes requests can use it")
	}
	known.Fails(t, "cordoned-gateway-vouches-for-peer", verdict)
}
