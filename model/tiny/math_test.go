package tiny

import (
	"math"
	"testing"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/model"
)

func TestExpIsCloseToMathExp(t *testing.T) {
	for x := float32(0); x > -59; x -= 0.013 {
		if got, want := float64(exp(x)), math.Exp(float64(x)); math.Abs(got/want-1) > 1e-5 {
			t.Fatalf("exp(%v) = %v, want %v", x, got, want)
		}
	}
}

func TestAttendIsTheTextbookSoftmax(t *testing.T) {
	const length, slope = 40, 0.0625
	numbers, cache := newEmbedding(), blocks.NewPool(entryBytes).NewArray()
	query := numbers[len(numbers)-headWidth:]
	var want [headWidth]float64
	var total float64
	for position := range length {
		entry, record := numbers[position*2*width:][:2*width], make([]byte, entryBytes)
		putFloats(record, entry)
		cache.Append(record, 1)
		weight := math.Exp(float64(dot(query, entry))/math.Sqrt(headWidth) - slope*float64(length-1-position))
		total += weight
		for i := range want {
			want[i] += weight * float64(entry[width+i])
		}
	}
	var got [headWidth]float32
	attend(got[:], query, slope, &cache, 0)
	for i := range got {
		if math.Abs(float64(got[i])-want[i]/total) > 1e-4 {
			t.Errorf("element %d is %v, want %v", i, got[i], want[i]/total)
		}
	}
}

func TestSamplingHasTheRightShares(t *testing.T) {
	const draws = 10_000
	var logits []float32
	for _, share := range []float64{0.1, 0.4, 0.2, 0.3} {
		logits = append(logits, float32(math.Log(share)))
	}
	for sampling, want := range map[model.Sampling][4]float64{
		{}:                                    {0, 1, 0, 0},
		{Temperature: 1e-30}:                  {0, 1, 0, 0},
		{Temperature: 1}:                      {0.1, 0.4, 0.2, 0.3},
		{Temperature: 1, TopP: 1, TopK: 1000}: {0.1, 0.4, 0.2, 0.3},
		{Temperature: 0.5}:                    {1. / 30, 16. / 30, 4. / 30, 9. / 30},
		{Temperature: 1, TopK: 2}:             {0, 4. / 7, 0, 3. / 7},
		{Temperature: 1, TopP: 0.8}:           {0, 4. / 9, 2. / 9, 3. / 9},
		{Temperature: 1, TopP: 0.5, TopK: 2}:  {0, 1, 0, 0},
	} {
		var got [4]float64
		for position := range draws {
			got[sample(logits, sampling, position)] += 1.0 / draws
		}
		for token := range got {
			if math.Abs(got[token]-want[token]) > 0.02 || want[token] == 0 && got[token] > 0 {
				t.Errorf("%+v: token %d has share %.3f, want %.3f", sampling, token, got[token], want[token])
			}
		}
	}
}
