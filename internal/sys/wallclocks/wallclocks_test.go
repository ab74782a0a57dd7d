package wallclocks

import (
	"testing"
	"time"
)

var noon = time.Date(2027, time.January, 1, 12, 0, 0, 0, time.UTC)

func TestAClockRunsOnAtAProcessWithAnotherLocalClock(t *testing.T) {
	var first, keeper, last Set
	first.Note(noon, time.Hour)
	if _, news, err := keeper.Answer(string(first.Encode(time.Hour)), 0); len(news) != 1 || err != nil {
		t.Fatalf("the news is %v, %v", news, err)
	}
	if _, err := last.Merge(keeper.Encode(10*time.Minute), 9*time.Hour); err != nil {
		t.Fatal(err)
	}
	if last.Near(noon, time.Minute, 9*time.Hour) || !last.Near(noon.Add(10*time.Minute), time.Second, 9*time.Hour) {
		t.Errorf("ten minutes on, it knows %s", last.Encode(9*time.Hour))
	}
}

func TestTradesAloneKeepNoClockKnown(t *testing.T) {
	var a, b Set
	a.Note(noon, 0)
	for now := time.Duration(0); now < 2*memory; now += time.Minute {
		theirs, _, _ := b.Answer(string(a.Encode(now)), now)
		_, _ = a.Merge(theirs, now)
		if known := b.Near(noon.Add(now), time.Second, now); known != (now <= memory) {
			t.Fatalf("after %v, known is %v", now, known)
		}
	}
}

func TestAClockThatIsSetIsKnownByBothTimes(t *testing.T) {
	var s Set
	s.Note(noon, 0)
	s.Note(noon.AddDate(-50, 0, 0), time.Second)
	if !s.Near(noon, alike, time.Second) || !s.Near(noon.AddDate(-50, 0, 0), alike, time.Second) {
		t.Errorf("it knows %s", s.Encode(time.Second))
	}
}

func TestAFullSetKeepsTheLatest(t *testing.T) {
	var s Set
	for i := range 2 * maxClocks {
		s.Note(noon.Add(time.Duration(i)*time.Hour), time.Duration(i))
	}
	if len(s.clocks) != maxClocks || s.Near(noon, alike, time.Second) || !s.Near(noon.Add((2*maxClocks-1)*time.Hour), alike, time.Second) {
		t.Errorf("it knows %s", s.Encode(time.Second))
	}
}
