package chronicle

import (
	"testing"

	"fernhollow.example/baton/internal/roster"
)

func TestANodeOfAnEarlierReleaseDoesNotRenameTheCluster(t *testing.T) {
	g := newGateway(0)
	before, earlier := g.clusterPrefix(), claim("c", 5, false)
	earlier.Epoch.Incarnation, earlier.Meta = 8, roster.Info{Role: roster.Stage, Protocol: 3}.Encode()
	g.sees(1, earlier)
	if after := g.clusterPrefix(); after != before {
		t.Errorf("the files were %s, and are now %s", before, after)
	}
}
