package flow

import "slices"

// Place is embedded in whatever may be in a [Waiting], so that it is there only once.
type Place struct{ waiting bool }

func (p *Place) place() *Place { return p }

// Waiting is the senders that stopped for a congested link.
type Waiting[T interface{ place() *Place }] struct{ senders []T }

// Add puts a sender last, unless it is waiting already.
func (w *Waiting[T]) Add(sender T) {
	if p := sender.place(); !p.waiting {
		p.waiting, w.senders = true, append(w.senders, sender)
	}
}

// Retry gives each sender one turn, in the order that they began to wait. pump may Add it again.
func (w *Waiting[T]) Retry(pump func(T)) {
	turns := len(w.senders)
	for _, sender := range w.senders[:turns] {
		sender.place().waiting = false
		pump(sender)
	}
	w.senders = slices.Delete(w.senders, 0, turns)
}
