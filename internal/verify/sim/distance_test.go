package sim

import (
	"testing"
	"time"
)

// farZones returns how many streams run in each of three zones. The gateway is in the first, 80 ms from the others.
func farZones(streams int) (live [3]int) {
	file := smallWorkload()
	file.Cluster.Replicas, file.Cluster.Stages, file.Cluster.StepDelayMS, file.Cluster.Work, file.Cluster.Gateways = 3, 4, 8, 1500, 1
	file.Cluster.Machines = &machineShape{Count: 3, Cores: 4, Zones: 3, Layout: "auto", GatewayMachines: 1, GatewayCores: 2}
	file.Duration, file.Traffic = 8, []trafficClass{{Streams: streams, Ramp: 2, Prompt: lengths{5, 0, 5}, Output: lengths{900, 0, 900}}}
	file.regroups = true // as real gateways do
	r := newReplay(file, replayOptions{})
	r.stageHosts[1].lag, r.stageHosts[2].lag = 40*time.Millisecond, 40*time.Millisecond
	r.at(7, func() {
		for _, p := range r.processes {
			for zone, h := range r.stageHosts {
				if p.host == h && p.holder != nil && p.info.Stage == 0 {
					live[zone] += p.holder.Stats().Live
				}
			}
		}
	})
	r.run()
	return live
}

func TestStreamsGoFarOnlyOnceTheNearStagesAreBusy(t *testing.T) {
	t.Parallel()
	few, many := farZones(12), farZones(300)
	measured(t, "12 streams run as %v, and 300 as %v", few, many)
	if few != [3]int{12, 0, 0} || many[0]+many[1]+many[2] != 300 || many[1] == 0 || many[2] == 0 {
		t.Error("want the few in the near zone, and the many served by all")
	}
}
