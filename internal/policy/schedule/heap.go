package schedule

import (
	"fernhollow.example/baton/internal/protocol/holder"
	"fernhollow.example/baton/internal/runtime/clock"
)

// dueHeap is bindings, the earliest due first. container/heap would allocate for each.
type dueHeap []dueBinding

type dueBinding struct {
	at      clock.Time
	binding *holder.Binding
}

func (d *dueHeap) Len() int               { return len(*d) }
func (d *dueHeap) First() *holder.Binding { return (*d)[0].binding }

func (d *dueHeap) push(b *holder.Binding, at clock.Time) {
	h := append(*d, dueBinding{at, b})
	for i := len(h) - 1; i > 0 && h[i].at < h[(i-1)/2].at; i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
	*d = h
}

func (d *dueHeap) Pop() *holder.Binding {
	h, last := *d, len(*d)-1
	first := h[0].binding
	h[0], h[last] = h[last], dueBinding{}
	h = h[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && h[child+1].at < h[child].at {
			child++
		}
		if h[i].at <= h[child].at {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	*d = h
	return first
}
