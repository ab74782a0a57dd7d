package scenes

import (
	"reflect"
	"testing"
)

func TestAStopStringEndsTheAnswerAtTheTokenThatCompletesIt(t *testing.T) {
	tokens := []uint16{47526, 57728, 374} // " rokok vakab bajuk"
	for stop, want := range map[string]Answer{
		"kab":    {tokens[:2], " rokok va", "stop"},
		"kab ":   {tokens, " rokok va", "stop"},
		"kab b!": {tokens, " rokok vakab bajuk", "length"},
	} {
		if got := answer(tokens, stop); !reflect.DeepEqual(got, want) {
			t.Errorf("%q: got %v, want %v", stop, got, want)
		}
	}
}
