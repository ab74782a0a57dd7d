package baton

import (
	"context"
	"errors"

	"fernhollow.example/baton/internal/gateway/cursor"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/gateway/relay"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file lets a stream's generation run at a gateway of another cell. Its cursors, its trace and its bill are still made here.

// errAskingCells is no refusal: the answer is yet to come.
var errAskingCells = errors.New("other cells are being asked")

// relaying is a stream's part in that.
type relaying struct {
	relayed  *relay.Stream // nil while the generation runs here
	onAnswer func(error)
	answer   chan error // nil until the cells are asked
}

// findOwner has the request accepted by some gateway, or returns its refusal.
func (k *sink) findOwner(ctx context.Context, order *owner.Request, brought cursor.Receipt) error {
	err := k.offer(ctx, order, brought)
	if !errors.Is(err, errAskingCells) {
		return err
	}
	if err = <-k.answer; errors.Is(err, placement.ErrMeasuring) || errors.Is(err, ErrStopped) {
		return k.offer(ctx, order, brought)
	}
	return err
}

// askCells reports whether the relay has taken the request on, which it does only once.
func (k *sink) askCells(ctx context.Context, order *owner.Request, now clock.Time) bool {
	if k.answer != nil {
		return false
	}
	if k.relayed = k.gateway.owner.Relay.Offer(order, k, now); k.relayed == nil {
		return false
	}
	k.answer, k.onAnswer = make(chan error, 1), func(err error) { k.noteAnswer(ctx, order, err, clock.Now()) }
	return true
}

func (k *sink) Answered(err error) {
	k.onAnswer(err)
	k.onAnswer = nil // which holds the prompt
	k.answer <- err
}

func (k *sink) StartHere(order *owner.Request, now clock.Time) (err error) {
	if k.generation, err = k.generateInTurn(order, now); err == nil {
		k.relayed = nil
	}
	return err
}

func (k *sink) cancel(err error, now clock.Time) {
	if k.relayed != nil {
		k.relayed.Cancel(err)
	} else {
		k.gateway.owner.Cancel(k.generation, err, now)
	}
}

// streams counts those that pass through the gateway: its generations, and its clients' in other cells.
func (g *Gateway) streams() int { return g.owner.Live() + g.owner.Relay.Live() }

// sinks returns those of the gateway's own clients, wherever their generations run.
func (g *Gateway) sinks() (sinks []*sink) {
	for _, generation := range g.owner.Generations() {
		if k, ok := generation.Sink().(*sink); ok {
			sinks = append(sinks, k)
		}
	}
	for _, relayed := range g.owner.Relay.Streams() {
		if k, ok := relayed.Client().(*sink); ok && relayed.Accepted() {
			sinks = append(sinks, k)
		}
	}
	return sinks
}

// IsRelayed reports whether the generation runs in another cell. This gateway then keeps a whole copy of its
// prompt. Otherwise, prompts that begin alike share one.
func (s *Stream) IsRelayed() (relayed bool) {
	s.gateway.process.Node.InspectBatched(func(clock.Time) { relayed = s.relayed != nil })
	return relayed
}
