package dashboard

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/internal/operate/breakdown"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/transport"
)

const (
	surveyInterval = time.Second
	// surveyPatience lets a starved process answer, which is the one that matters. The page does not wait for it.
	surveyPatience = 3 * time.Second
	// lookLasts outlasts the time between two of a page's polls.
	lookLasts = 5 * time.Second
)

// surveyor asks the processes where their time goes, while somebody looks. It keeps nothing afterwards.
type surveyor struct {
	lookedAt atomic.Int64 // in nanoseconds since 1970

	mu        sync.Mutex
	running   bool
	fleet     status.Report
	breakdown *breakdown.Breakdown
}

func (s *surveyor) isWatched() bool { return time.Since(time.Unix(0, s.lookedAt.Load())) < lookLasts }

// latest takes the fleet as it is now, and returns what the last round found.
func (s *surveyor) latest(via transport.Transport, fleet status.Report, model string) *breakdown.Breakdown {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isWatched() {
		if s.fleet = fleet; !s.running {
			s.running = true
			go s.run(via, model)
		}
	}
	return s.breakdown
}

func (s *surveyor) run(via transport.Transport, model string) {
	var survey breakdown.Survey
	var found *breakdown.Breakdown
	for ticks := time.Tick(surveyInterval); ; {
		fleet, goOn := s.publish(found)
		if !goOn {
			return
		}
		if found != nil {
			<-ticks
		}
		ctx, cancel := context.WithTimeout(context.Background(), surveyPatience)
		survey.Round(ctx, via, fleet)
		cancel()
		found = new(survey.Breakdown(fleet, model))
	}
}

// publish returns the fleet for another round, if anybody still looks.
func (s *surveyor) publish(found *breakdown.Breakdown) (fleet status.Report, goOn bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.breakdown, s.running = found, s.isWatched(); !s.running {
		s.breakdown, s.fleet = nil, status.Report{}
	}
	return s.fleet, s.running
}
