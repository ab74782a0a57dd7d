package cli

import (
	"strings"
	"testing"
)

func TestAPlaceWithStrayTextIsRefused(t *testing.T) {
	for _, variable := range []string{"BATON_HOST", "BATON_ZONE"} {
		t.Run(variable, func(t *testing.T) {
			for name, refused := range map[string]bool{"rack1 # mine": true, "rack1\r": true, " rack1": true, "rack#1": false, "hall 2": false} {
				t.Setenv(variable, name)
				// The bad lease keeps a stage with a good name from starting.
				_, _, stderr := runLine(t, "stage --stage 0 --directory 127.0.0.1:1 --lease 1ms")
				if strings.Contains(stderr, "no comment or white space") != refused {
					t.Errorf("%q gets %q", name, stderr)
				}
			}
		})
	}
}
