package audit

import (
	"testing"

	"fernhollow.example/baton/internal/record"
)

func TestWastedHops(t *testing.T) {
	fence := func(s *scene, stage, reader, source int) {
		s.do(reader, record.Event{Kind: record.Fenced, Stage: stage, Binding: uint64(reader), Source: uint64(source), From: 1, Count: 1})
	}
	tests := []struct {
		name                string
		play                func(s *scene) // after the first token
		stale, fenced, most int
	}{
		{"a failover to a live heir", func(s *scene) { s.failOver(); s.token(3, 1) }, 0, 0, 0},
		{"a late output", func(s *scene) { s.failOver(); fence(s, 1, 2, 1) }, 0, 1, 1},
		{"a late copy", func(s *scene) { s.failOver(); fence(s, 0, 3, 1) }, 0, 0, 0},
		{"an heir that has gone", func(s *scene) {
			s.lose(0, 1)
			s.bind(0, 4, 1)
			s.lose(0, 4)
			s.bind(0, 3, 1)
		}, 1, 0, 1},
		{"two heirs that have gone, the first still a spare", func(s *scene) {
			s.lose(0, 1)
			s.do(0, record.Event{Kind: record.Placed, Binding: 4})
			s.lose(0, 4)
			s.bind(0, 3, 1)
			s.lose(0, 3)
		}, 2, 0, 2},
		{"a standby that has gone", func(s *scene) {
			s.do(0, record.Event{Kind: record.Placed, Binding: 4})
			s.lose(0, 4)
		}, 0, 0, 0},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			s := newScene(Options{})
			s.token(1, 0)
			test.play(s)
			s.end(record.Cancelled)
			if r := s.Finish(s.now); r.StaleHops != test.stale || r.FencedHops != test.fenced || r.MostWastedHops != test.most {
				t.Errorf("want %d stale, %d fenced and at most %d:\n%v", test.stale, test.fenced, test.most, r)
			}
		})
	}
}
