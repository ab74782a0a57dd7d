package histogram

import (
	"encoding/json"
	"testing"
	"time"
)

func near(got, want time.Duration) bool {
	return (got - want).Abs() <= max(want*7/100, 4100*time.Nanosecond)
}

func TestADurationComesBackNearly(t *testing.T) {
	for d := time.Duration(0); d < 8*time.Minute; d += d/37 + 500 {
		var h Durations
		if h.Add(d, 3); !near(h.Quantile(0.5), d) || h.Mean() != h.Quantile(0.5) || h.Count() != 3 {
			t.Fatalf("%v came back as %v, with a mean of %v", d, h.Quantile(0.5), h.Mean())
		}
	}
	var h Durations
	h.Add(-time.Second, 1)
	h.Add(1000*time.Hour, 1)
	if !near(h.Quantile(0.5), 0) || h.Quantile(1) < 8*time.Minute {
		t.Errorf("durations out of range came back as %v and %v", h.Quantile(0.5), h.Quantile(1))
	}
}

func TestQuantilesOfWhatWasAddedSurviveJSON(t *testing.T) {
	var h Durations
	h.Add(time.Minute, 1000)
	earlier := h
	h.Add(time.Millisecond, 98)
	h.Add(time.Second, 2)
	encoded, _ := json.Marshal(h.Since(&earlier))
	var got Durations
	if err := json.Unmarshal(encoded, &got); err != nil {
		t.Fatal(err)
	}
	if !near(got.Quantile(0.98), time.Millisecond) || !near(got.Quantile(0.99), time.Second) || got.Count() != 100 {
		t.Errorf("%s has quantiles of %v and %v", encoded, got.Quantile(0.98), got.Quantile(0.99))
	}
	if json.Unmarshal([]byte("[[192,1]]"), &got) == nil {
		t.Error("a bucket out of range was taken")
	}
}

func BenchmarkAdd(b *testing.B) {
	var h Durations
	for d := time.Duration(0); b.Loop(); d += 997 {
		h.Add(d&(1<<27-1), 1)
	}
}
