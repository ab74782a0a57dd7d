package steer

import (
	"cmp"
	"math"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file shares an overloaded cluster among clients. The client that has used most, for its weight,
// is refused first. The others may exceed the limits of admission, and further the less they have used.
// Nothing is set aside for an idle client.

const shareMemory = 20 * time.Second

type shares struct {
	// had is by client: positions for each unit of weight, as of fadedAt. If it is full, a new client counts as having had none.
	had     map[string]float64
	most    float64
	fadedAt clock.Time
}

// leeway is as in placement.Request, for a request of some cost. The square root gives much leeway for
// a small difference in use, so clients that all ask for too much are served in proportion to their weights.
func (s *shares) leeway(client string, cost float64, now clock.Time) float64 {
	s.fade(now)
	had := s.had[client] + cost
	if had >= s.most {
		return 0
	}
	return math.Sqrt(1 - had/s.most)
}

func (s *shares) fade(now clock.Time) {
	if now-s.fadedAt < time.Second {
		return
	}
	left := math.Exp(-float64(now-s.fadedAt) / float64(shareMemory))
	s.most, s.fadedAt = 0, now
	for client, had := range s.had {
		had *= left
		if had < 0.01 {
			delete(s.had, client)
		} else {
			s.had[client], s.most = had, max(s.most, had)
		}
	}
}

// costOf is what a request adds to its client's account.
func costOf(positions int, weight float64) float64 {
	return float64(positions) / cmp.Or(max(weight, 0), 1)
}

func (s *shares) charge(client string, cost float64) {
	if s.had == nil {
		s.had = map[string]float64{}
	}
	if had, known := s.had[client]; known || len(s.had) < maxRemembered {
		s.had[client] = had + cost
		s.most = max(s.most, s.had[client])
	}
}

// chargeGrowth charges for the tokens of a generation that has passed the length that it was accepted for.
func (s *shares) chargeGrowth(p *plan, length int, now clock.Time) {
	if length > p.paidFor {
		s.fade(now)
		s.charge(p.client, costOf(length-p.paidFor, p.weight))
		p.paidFor = length
	}
}
