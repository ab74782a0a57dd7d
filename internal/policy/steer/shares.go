package steer

import (
	"math"
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

// This file shares an overloaded cluster among clients. The client that has had the most, for its
// weight, meets the limits of admission first. The others may go beyond them, the further the less
// they have had. So an idle share is lent, and nothing is set aside for it.

const (
	maxLeeway   = 1.5
	shareMemory = 10 * time.Second
	// maxClients bounds the table. Beyond it, a new client counts as one that has had nothing.
	maxClients = 1 << 16
)

type shares struct {
	// had is by client: positions for each unit of weight, as of fadedAt.
	had     map[string]float64
	most    float64
	fadedAt clock.Time
}

func (s *shares) contested() bool { return len(s.had) > 1 }

func (s *shares) leeway(client string, now clock.Time) float64 {
	if now-s.fadedAt >= time.Second {
		s.fade(now)
	}
	if s.most == 0 {
		return 1
	}
	return maxLeeway - (maxLeeway-1)*s.had[client]/s.most
}

func (s *shares) fade(now clock.Time) {
	left := math.Exp(-float64(now-s.fadedAt) / float64(shareMemory))
	s.most, s.fadedAt = 0, now
	for client, had := range s.had {
		if had *= left; had < 0.01 {
			delete(s.had, client)
		} else {
			s.had[client], s.most = had, max(s.most, had)
		}
	}
}

func (s *shares) charge(client string, weight float64, positions int) {
	if s.had == nil {
		s.had = map[string]float64{}
	}
	if had, known := s.had[client]; known || len(s.had) < maxClients {
		if weight <= 0 {
			weight = 1
		}
		s.had[client] = had + float64(positions)/weight
		s.most = max(s.most, s.had[client])
	}
}
