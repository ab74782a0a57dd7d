package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// Each use of a cached prefix renews it, and nothing computes it again.
func TestAWrongPrefixEndsThoughItsMachineWasNeverCaught(t *testing.T) {
	const keep = time.Minute
	s := newChecked(t, 3, standbys, func(s *setup) { s.keepTurns, s.disks = keep, true })
	c, bad := s.movedOff(300)
	s.awaitClients()
	s.crash(bad, betweenTurns, false, false)
	var last *client
	for range 12 {
		s.runFor(keep / 4)
		last = s.askAbout(c, 100, 5)
		s.awaitClients()
		s.expect(last.err == nil, "a later request failed: %v", last.err)
	}
	var verdict error
	if !slices.Equal(last.request.Seen, last.want) {
		verdict = errors.New("answers are still wrong, three times --keep-turns after the machine died")
	}
	known.Fails(t, "wrong-prefix-outlives-machine", verdict)
}
