package owner

import (
	"errors"
	"testing"

	"fernhollow.example/baton/internal/wire"
)

func TestAStreamWithTooManyMakersAnswersForEveryConviction(t *testing.T) {
	var o Owner
	var g Generation
	for id := range uint32(2 * MaxMakers) {
		o.addMakers(&g, 0, id+1)
	}
	where := Whereabouts{Makers: g.makersBeside(nil)}
	if err := o.Vouch(where, 1); err != nil || len(where.Makers) > MaxMakers {
		t.Errorf("with no conviction, it has %d makers and gets %v", len(where.Makers), err)
	}
	o.convicted = wire.Makers{1}
	if err := o.Vouch(where, 1); !errors.Is(err, ErrMiscomputed) {
		t.Errorf("once its first maker is convicted, it gets %v", err)
	}
}
