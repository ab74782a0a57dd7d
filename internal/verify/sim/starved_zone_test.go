package sim

import (
	"testing"
	"time"
)

// Starved holders that may not be left look idle once their neighbours have been, and draw new requests.
func TestStarvedZoneLosesItsWork(t *testing.T) {
	t.Parallel()
	file := fleetWorkload("auto", faultPlan{Do: "squeeze", Target: "zone", Duty: 0.9, For: 6})
	file.Cluster.Replicas, file.Cluster.Machines.Count, file.Cluster.Machines.Zones = 9, 9, 3
	expectHarm(t, file, harm{first: 1500 * time.Millisecond})
}
