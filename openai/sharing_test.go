package openai

import (
	"net/netip"
	"testing"
)

func TestOnlyAGatewaysOwnAddressIsShared(t *testing.T) {
	for _, test := range []struct {
		at, host, url string
		want          bool
	}{
		{"127.0.0.1", "localhost:8080", "", true},
		{"10.0.0.4", "gateways.example:8080", "http://10.0.0.4:8080", true},
		{"fd00::4", "[fd00::4]:8080", "http://[fd00::4]:8080", true},
		{"10.0.0.4", "four.example:8080", "http://four.example:8080", true},
		{"10.0.0.100", "10.0.0.100:8080", "http://10.0.0.4:8080", false},
		{"10.0.0.100", "gateways.example:8080", "http://four.example:8080", false},
		{"10.0.0.4", "10.0.0.4:8080", "", false},
	} {
		if got := isOwnAddress(netip.MustParseAddr(test.at), test.host, test.url); got != test.want {
			t.Errorf("%+v: got %t", test, got)
		}
	}
}
