package trust

import (
	"slices"
	"testing"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/wire"
)

func newLedger(maker uint32) *Ledger {
	l := new(Ledger)
	l.Start(maker)
	return l
}

func TestAPassFollowsStateThatHasMovedOn(t *testing.T) {
	maker, heir, standby := newLedger(1), newLedger(2), newLedger(3)
	toHeir, toStandby := new(link.Session), new(link.Session)
	made := maker.Compute(nil, 0)
	checked := maker.EndRound()
	made = maker.Compute(made, 100)
	copied := standby.Receive(nil, heir.Receive(nil, made.Send(toHeir)).Send(toStandby))
	if standby.Trusts(copied.Below(100), 3) || !standby.Trusts(copied, 1) {
		t.Error("unchecked state must serve its maker's streams, and no others")
	}
	if !slices.Equal(maker.Pass(checked), []*link.Session{toHeir}) || !slices.Equal(heir.Pass(checked), []*link.Session{toStandby}) {
		t.Error("the pass does not go where the state went")
	}
	standby.Pass(checked)
	if !standby.Trusts(copied.Below(100), 3) || standby.Trusts(copied.Below(101), 3) {
		t.Error("the pass must cover what was computed before the check, and no more")
	}
}

func TestDoubtsBeyondTheLimitsAreNeverLifted(t *testing.T) {
	maker, peer := newLedger(1), newLedger(2)
	var many, oldest Doubts
	var last wire.Round
	for position := range maxOpen + 1 {
		many = maker.Compute(many, position)
		if one := peer.Receive(nil, maker.Compute(nil, 0).Send(nil)); position == 0 {
			oldest = one
		}
		last = maker.EndRound()
	}
	many = peer.Receive(nil, many.Send(nil))
	if len(many) > wire.MaxMakers || len(peer.open) > maxOpen {
		t.Errorf("%d doubts and %d open rounds", len(many), len(peer.open))
	}
	if peer.Pass(last); peer.Trusts(many.Below(1), 2) || peer.Trusts(oldest, 2) {
		t.Error("a forgotten doubt counts as lifted")
	}
}
