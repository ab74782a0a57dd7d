package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// joinBuild starts a replica of a model that has no Settings.
func (s *script) joinBuild(replica int, program string) []*process {
	s.join(replica)
	stages := slices.Clone(s.processes[len(s.processes)-s.stages:])
	for _, p := range stages {
		p.info.Program = program
	}
	s.runFor(time.Second)
	return stages
}

// Simulated stages do not look at each other's records, so this is the gateway's doing alone.
func TestAGatewayUsesOneBuildAtATime(t *testing.T) {
	s := newScript(t, replicas(0), standbys)
	old, newer := s.joinBuild(0, "old"), s.joinBuild(1, "new")
	s.streaming(100)
	s.awaitClients()
	for _, p := range newer {
		s.expect(s.count(record.Bound, p) == 0, "%v got work or state beside another build", p)
	}
	for _, p := range old {
		s.crash(p, betweenTurns, false, false)
	}
	s.runFor(5 * time.Second)
	s.streaming(100)
	s.expect(s.finish().Completed == 2, "the new build was not used once the old one had gone")
}
