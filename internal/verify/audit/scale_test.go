package audit

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// BenchmarkCheck reads a record shaped like the peak: 6,000 live generations of 250 tokens on 40
// replicas of 4 stages. One operation is one token, which is 14 events, so 30 minutes of the peak
// is -benchtime 11250000x.
func BenchmarkCheck(b *testing.B) {
	const live, replicas, stages, length = 6000, 40, 4, 250
	dir, now := b.TempDir(), clock.Now()
	files := make([]*File, 1+replicas*stages)
	names := make([]string, len(files))
	for i := range files {
		files[i], names[i] = write(b, dir, nil), "fake/"+strconv.Itoa(i)
	}
	var ids [live]uint64
	var positions [live]int
	for i := range b.N {
		now += 160 * time.Microsecond
		g, sum := i%live, rand.Uint64()
		write := func(file int, e record.Event) {
			e.At, e.Generation = now, ids[g]
			files[file].Record(e)
		}
		p, firstFile := positions[g], 1+g%replicas*stages
		if p == 0 {
			ids[g] = rand.Uint64()
			write(0, record.Event{Kind: record.Began, Count: 1, Value: stages})
			for s := range stages {
				write(0, record.Event{Kind: record.Current, Stage: s, Binding: uint64(s + 1)})
			}
		}
		for s := range stages {
			e := record.Event{Stage: s, Binding: uint64(s + 1), Source: uint64(s), From: p, Count: 1, Value: sum, Name: names[firstFile+s-1]}
			for _, e.Kind = range []record.Kind{record.Accepted, record.Stepped, record.Produced} {
				write(firstFile+s, e)
			}
		}
		write(0, record.Event{Kind: record.Accepted, Stage: stages, Source: stages, From: p, Count: 1, Value: sum})
		write(0, record.Event{Kind: record.Emitted, From: p + 1, Value: sum >> 48})
		if positions[g] = (p + 1) % length; positions[g] == 0 {
			write(0, record.Event{Kind: record.Ended})
			for s := range stages {
				write(firstFile+s, record.Event{Kind: record.Dropped, Stage: s, Binding: uint64(s + 1)})
			}
		}
	}
	b.ResetTimer()
	if r, err := Check([]string{dir}, Options{}); err != nil || !r.OK() || r.Tokens != b.N {
		b.Fatalf("got %v, error %v", r, err)
	}
}
