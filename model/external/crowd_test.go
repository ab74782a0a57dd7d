package external_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/model"
)

func TestTheResumesOfALostGatewayAreTokenizedInTime(t *testing.T) {
	m := open(t, listen(t, func(request byte, body, reply []byte) []byte {
		if request == 'T' {
			time.Sleep(time.Duration(len(body)) * time.Microsecond) // a megabyte a second, as real tokenizers
		}
		return reply
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	prompt := strings.Repeat("x", 15_000)
	var resumes errgroup.Group
	for range 1000 {
		resumes.Go(func() error {
			_, err := m.For(ctx, model.Asker{Accepted: true}).(model.FallibleTokenizer).TryEncode(prompt)
			return err
		})
	}
	verdict := resumes.Wait()
	if verdict != nil && ctx.Err() == nil {
		t.Fatal(verdict)
	}
	known.Fails(t, "resumes-wait-for-tokenizer", verdict)
}
