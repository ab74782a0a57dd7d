package breakdown

import (
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/operate/timesheet"
	"fernhollow.example/baton/transport"
)

const (
	// StagesPerRound bounds what a look costs. A larger fleet's stages take turns.
	StagesPerRound = 128
	// sheetRest is how long a process that has answered is left alone. Its sheet covers over twice as long.
	sheetRest = 2 * time.Second
	// sheetLife is how long a sheet is shown. It outlasts the turns of 5,000 stages, at a round a second.
	sheetLife = time.Minute
)

// Survey collects a fleet's timesheets. It asks only in Round. The zero value is ready, and it is safe for concurrent use.
type Survey struct {
	mu      sync.Mutex
	answers map[respondent]answer
}

// respondent tells a process from its successor at the same address.
type respondent struct {
	address string
	pid     int
}

func respondentOf(p status.Process) respondent { return respondent{p.Address, p.PID} }

type answer struct {
	sheet           *timesheet.Sheet // nil if it has never answered
	askedAt, cameAt time.Time
}

// Round asks the gateways and StagesPerRound stages, but none that has just answered. It returns when all have answered or ctx has ended.
func (s *Survey) Round(ctx context.Context, via transport.Transport, report status.Report) {
	var asking sync.WaitGroup
	for _, p := range s.choose(report, StagesPerRound, time.Now()) {
		asking.Go(func() {
			sheet := new(timesheet.Sheet)
			body, err := node.Ask(ctx, via, directory.Record{Name: p.Name, Address: p.Address}, node.TopicTime, "")
			if err == nil && json.Unmarshal(body, sheet) == nil && sheet.Span > 0 {
				s.take(p, sheet, time.Now())
			}
		})
	}
	asking.Wait()
}

func (s *Survey) take(p status.Process, sheet *timesheet.Sheet, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answers[respondentOf(p)] = answer{sheet, now, now}
}

func mayAnswer(p status.Process) bool {
	return p.Address != "" && p.State != status.Gone && p.State != status.Lapsed && p.State != status.Unreachable
}

// choose takes the stages that were asked longest ago. Those that gateways complain of get up to half of the places.
func (s *Survey) choose(report status.Report, most int, now time.Time) []status.Process {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.answers == nil {
		s.answers = map[respondent]answer{}
	}
	maps.DeleteFunc(s.answers, func(_ respondent, a answer) bool { return now.Sub(a.askedAt) > sheetLife })
	spared := func(p status.Process) bool {
		return !mayAnswer(p) || now.Sub(s.answers[respondentOf(p)].cameAt) < sheetRest
	}
	stages := slices.DeleteFunc(slices.Clone(report.Endpoints), spared)
	rand.Shuffle(len(stages), func(i, j int) { stages[i], stages[j] = stages[j], stages[i] }) // so that one round is a fair sample
	slices.SortStableFunc(stages, func(a, b status.Process) int {
		return s.answers[respondentOf(a)].askedAt.Compare(s.answers[respondentOf(b)].askedAt)
	})
	var doubted, rest []status.Process
	for _, p := range stages {
		if p.Reason != "" && len(doubted) < most/2 {
			doubted = append(doubted, p)
		} else {
			rest = append(rest, p)
		}
	}
	chosen := slices.Concat(slices.DeleteFunc(slices.Clone(report.Gateways), spared), doubted, rest[:min(len(rest), most-len(doubted))])
	for _, p := range chosen {
		known := s.answers[respondentOf(p)]
		known.askedAt = now
		s.answers[respondentOf(p)] = known
	}
	return chosen
}

// Breakdown puts the latest sheets of some model's processes together.
func (s *Survey) Breakdown(report status.Report, model string) Breakdown {
	s.mu.Lock()
	defer s.mu.Unlock()
	return of(report, model, func(p status.Process) *timesheet.Sheet {
		if known := s.answers[respondentOf(p)]; mayAnswer(p) && time.Since(known.cameAt) < sheetLife {
			return known.sheet
		}
		return nil
	})
}
