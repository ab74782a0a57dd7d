package blame

import (
	"errors"
	"testing"

	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/internal/wire"
)

// A good request shared one call with a bad one. It then made a token between each two of that one's crashes.
func TestKnownABystanderIsEndedWithABadRequest(t *testing.T) {
	var r Record
	for i, f := range []wire.Failure{{Length: 8}, {Length: 8, Suspects: 2}, {Length: 9, Reached: 8}, {Length: 10, Reached: 9}} {
		f.Instance = uint64(i + 1)
		r.Add(f, nil, 0)
	}
	var err error
	if r.Spent(0, 0) {
		err = errors.New("it gets no more tries")
	}
	known.Fails(t, "bystander-ends-with-bad-request", err)
}
