package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/sys/clock"
)

// A change takes four bytes: how many messages to let pass, what to do, where, and with which value.
const changeBytes = 4

// vandal changes the messages that machines receive. Changing real ones reaches far more states
// than random bytes do, since those would never name a binding.
type vandal struct {
	changes []byte
	passed  int
	earlier [][]byte
}

func (v *vandal) change(message []byte) []byte {
	message = slices.Clone(message)
	v.earlier = append(v.earlier, slices.Clone(message))
	for v.passed++; len(v.changes) >= changeBytes && v.passed > int(v.changes[0]) && len(message) > 0; v.passed = 1 {
		how, at, value := v.changes[1], int(v.changes[2])%len(message), v.changes[3]
		v.changes = v.changes[changeBytes:]
		switch how % 6 {
		case 0:
			message[at] = value
		case 1: // such as to the id of a neighbour
			message[at] += value%8 - 4
		case 2:
			copy(message[at:], slices.Repeat([]byte{value}, 8))
		case 3:
			message = append(message[:at], make([]byte, value)...)
		case 4: // out of its time, or meant for another
			message = slices.Clone(v.earlier[max(len(v.earlier)-1-int(value), 0)])
		case 5: // another kind of message about the same binding
			message = append(message, make([]byte, 64)...)
			message[0] = value % 20
		}
	}
	return message
}

type vandalised struct {
	node.Machine
	vandal *vandal
}

func (m vandalised) Message(s *link.Session, message []byte, now clock.Time) error {
	return m.Machine.Message(s, m.vandal.change(message), now)
}

// fuzzMessages runs generations through a kill and a drain, while the victims get changed messages.
// Tokens may then be wrong, but nothing may panic and every request must end.
func fuzzMessages(f *testing.F, victim func(*process) bool) {
	for i := range byte(120) {
		f.Add([]byte{i, i, i / 6, 0xff, i / 2, i / 3, 1, i}, i%4 < 2)
	}
	f.Fuzz(func(t *testing.T, changes []byte, copies bool) {
		s := newScript(t, func(s *setup) {
			if s.stages = 2; copies {
				standbys(s)
			}
		})
		v := &vandal{changes: changes}
		for _, p := range s.processes {
			if victim(p) {
				p.machine = vandalised{p.machine, v}
			}
		}
		for range 3 {
			s.newClient(0, 20, 25)
		}
		s.runFor(150 * time.Millisecond)
		s.kill(s.processes[0])
		s.processes[3].drain()
		s.await("every request to end", func() bool {
			return !slices.ContainsFunc(s.clients, func(c *client) bool { return !c.done })
		})
		s.runFor(time.Second)
	})
}

func FuzzMessagesToHolders(f *testing.F) {
	fuzzMessages(f, func(p *process) bool { return p.holder != nil })
}

func FuzzMessagesToAnOwner(f *testing.F) {
	fuzzMessages(f, func(p *process) bool { return p.owner != nil })
}
