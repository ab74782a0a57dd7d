package sim

import (
	"slices"
	"testing"
	"time"
)

func cachesForLong(s *setup) { s.keepTurns, s.disks = time.Hour, true }

// askSteadily shares a client's prompt every 15 s for five minutes.
func (s *script) askSteadily(c *client, tokens int) (asked []*client) {
	for range 20 {
		s.runFor(15 * time.Second)
		asked = append(asked, s.askAbout(c, 100, tokens))
	}
	s.awaitClients()
	return asked
}

// Long answers overlap, so each could take the prefix from a running one, and cache it again when it ends.
func TestAWrongPrefixEndsThoughItsMachineWasNeverCaught(t *testing.T) {
	for _, tokens := range []int{5, 1000} {
		s := newChecked(t, 3, standbys, cachesForLong)
		c, bad := s.movedOff(300)
		s.awaitClients()
		s.crash(bad, betweenTurns, false, false)
		asked := s.askSteadily(c, tokens)
		s.expect(!slices.Equal(asked[0].request.Seen, asked[0].want), "the wrong prefix was never used")
		for _, late := range asked[16:] {
			s.expect(slices.Equal(late.request.Seen, late.want), "client %d has no right answer of %d tokens: %v", late.number, tokens, late.err)
		}
	}
}

func TestAPrefixIsComputedAgainOnceIfItsMakerHasLeftAndOtherwiseNever(t *testing.T) {
	for departures := range 2 {
		s := newChecked(t, 2, standbys, cachesForLong)
		c := s.request(100, 300)
		s.awaitTokens(c, 100)
		maker := s.at(c, 0)
		s.freezeFor(maker, betweenTurns, 500*time.Millisecond)
		s.awaitClients()
		if departures > 0 {
			s.crash(maker, betweenTurns, false, false)
		}
		misses := slices.DeleteFunc(s.askSteadily(c, 5), func(next *client) bool { return next.reused > 0 })
		s.expect(len(misses) == departures, "%d requests missed the cache after %d departures", len(misses), departures)
	}
}
