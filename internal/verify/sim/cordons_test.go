package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/sys/clock"
)

// cordon tells each gateway, at a time of its own, which host is cordoned. None has the name "".
func (s *script) cordon(host string) {
	for _, p := range s.processes {
		if p.owner != nil {
			s.runFor(s.upTo(20 * time.Millisecond))
			p.turn(func(now clock.Time) { p.owner.SetCordons(onHost(host), now) })
		}
	}
}

func onHost(name string) steer.Places { return func(host, _ string) bool { return host == name } }

func TestCordonsThatComeAndGoCostNoStep(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := newSeededScript(t, seed, replicas(3), standbys, func(s *setup) { s.hosts, s.gateways = 3, 2 })
		for i := range 5 {
			s.request(10+40*i, 300)
		}
		c := s.streaming(100)
		for range 6 { // each may be called off in the middle of a handover
			s.cordon(s.at(c, 1).info.Host)
			s.cordon("")
		}
		host := s.at(c, 1).info.Host
		s.cordon(host)
		s.await("the host has no work", func() bool {
			return s.pick(func(p *process) bool {
				if p.owner == nil {
					return false
				}
				running, copies := p.owner.WorkAt(onHost(host))
				return running+copies > 0
			}) == nil
		})
		s.expect(s.at(c, 1).info.Host != host, "seed %d: the stream has not moved", seed)
		for _, p := range s.processes { // it may now be switched off
			if p.holder != nil && p.info.Host == host {
				p.die(true)
			}
		}
		s.finishSmoothly()
	}
}
