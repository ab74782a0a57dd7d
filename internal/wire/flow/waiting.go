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

// Retry gives each sender one turn, in order. pump may Add it again. It then goes behind those that could send
// nothing, or on a thin cable the first would take every window. sent is any measure of how far a sender has got.
func (w *Waiting[T]) Retry(pump func(T), sent func(T) int) {
	turns := len(w.senders)
	var served []T
	for _, sender := range w.senders[:turns] {
		sender.place().waiting = false
		before := sent(sender)
		pump(sender)
		if last := len(w.senders) - 1; last >= turns && sent(sender) > before {
			served, w.senders = append(served, w.senders[last]), w.senders[:last]
		}
	}
	w.senders = append(slices.Delete(w.senders, 0, turns), served...)
}
