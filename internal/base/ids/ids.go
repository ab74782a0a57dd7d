// Package ids is a map from ids to pointers, for the lookup that every step makes.
//
// It is an open-addressed table: a lookup is one multiplication and usually one cache line, where
// Go's map takes a hash function and four. Ids come from peers that hold the cluster's key, so the
// hash need not withstand chosen ones.
package ids

const minSlots = 16

// Map is empty as a zero value. It is not safe for concurrent use.
type Map[T any] struct {
	slots []slot[T] // a power of two, at most half of them used
	used  int
}

type slot[T any] struct {
	id    uint64
	value *T // nil if the slot is free
}

// Get returns an id's value, or nil.
func (m *Map[T]) Get(id uint64) *T {
	if m.used == 0 {
		return nil
	}
	return m.slots[m.find(id)].value
}

// Put sets an id's value, which must not be nil.
func (m *Map[T]) Put(id uint64, value *T) {
	if 2*m.used >= len(m.slots) {
		m.resize(max(2*len(m.slots), minSlots))
	}
	s := &m.slots[m.find(id)]
	if s.value == nil {
		m.used++
	}
	*s = slot[T]{id, value}
}

// Delete removes an id, if it is there.
func (m *Map[T]) Delete(id uint64) {
	if m.Get(id) == nil {
		return
	}
	// A search stops at a free slot, so whatever had to step over this one moves back into it.
	gap, mask := m.find(id), len(m.slots)-1
	for i := (gap + 1) & mask; m.slots[i].value != nil; i = (i + 1) & mask {
		if (i-hash(m.slots[i].id))&mask >= (i-gap)&mask {
			m.slots[gap], gap = m.slots[i], i
		}
	}
	m.slots[gap] = slot[T]{}
	m.used--
}

// find returns the slot that has an id, or the free one that it would get.
func (m *Map[T]) find(id uint64) int {
	mask := len(m.slots) - 1
	i := hash(id) & mask
	for m.slots[i].id != id && m.slots[i].value != nil {
		i = (i + 1) & mask
	}
	return i
}

// hash multiplies by 2^64 over the golden ratio, which spreads ids that are counted up.
func hash(id uint64) int { return int(id * 0x9e3779b97f4a7c15 >> 33) }

func (m *Map[T]) resize(slots int) {
	old := m.slots
	m.slots = make([]slot[T], slots)
	for _, s := range old {
		if s.value != nil {
			m.slots[m.find(s.id)] = s
		}
	}
}
