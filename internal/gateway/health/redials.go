package health

import (
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file tries new connections beside silent ones. After a cut, TCP may not try an old one for seconds,
// and so can miss every gap in a link that flaps.

// redial takes a suspect whose fault may be in the connection alone.
func (d *Detector) redial(h *Holder, now clock.Time) {
	s := h.Link.Session()
	pause := d.redialPause(h)
	early := min(h.unanswered, s.Silence(now)) < d.twoHeartbeats(h) && !s.Bridged()
	if early || s.AwaitsWelcome() || now-h.dialedAt < pause {
		return
	}
	if d.seeksGap(h, pause, now) || d.seemsReachable(h) && d.redials.Take(now) {
		h.dialedAt, h.domain.dialedAt, d.dialedAt = now, now, now
		s.TryNewConnection()
	}
}

func (d *Detector) redialPause(h *Holder) time.Duration {
	return d.config.Permit/6 + handshakeTime(h.Link.Session())
}

func (d *Detector) twoHeartbeats(h *Holder) time.Duration { return 2 * slowestBeat(d.Permit(h)) }

// seeksGap reports whether the gateway hears no other machine, and it is this one's turn to be tried.
func (d *Detector) seeksGap(h *Holder, pause time.Duration, now clock.Time) bool {
	if h.inquiry.finding() != link.Unanswered || now-d.elsewhere.last < d.twoHeartbeats(h) {
		return false
	}
	return now-d.dialedAt >= pause && now-h.domain.dialedAt >= pause*time.Duration(len(d.domains)-1)
}

// seemsReachable reports whether a witness reaches a suspect, or the gateway's own link has come back since its last try.
// If a bridge has fallen silent, the direct way may have healed long ago.
func (d *Detector) seemsReachable(h *Holder) bool {
	found := h.inquiry.finding()
	return h.Link.Session().Bridged() || found == link.Reached || found == link.Unanswered && d.elsewhere.since > max(h.suspectedAt, h.dialedAt)
}
