package proxy

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// Parsing takes several times a body's size and a whole core, so large bodies take turns.
const maxLargeParses = 2

// parsing gives a key one turn at a time, so that its line does not stand before other keys.
type parsing struct {
	all   *semaphore.Weighted
	byKey [256]*semaphore.Weighted // by the first byte of its digest, since the proxy has no list of keys
}

func newParsing() *parsing {
	p := &parsing{all: semaphore.NewWeighted(maxLargeParses)}
	for i := range p.byKey {
		p.byKey[i] = semaphore.NewWeighted(1)
	}
	return p
}

func (p *parsing) await(ctx context.Context, key keyDigest) (done func(), err error) {
	own := p.byKey[key[0]]
	if err := own.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err := p.all.Acquire(ctx, 1); err != nil {
		own.Release(1)
		return nil, err
	}
	return func() {
		p.all.Release(1)
		own.Release(1)
	}, nil
}
