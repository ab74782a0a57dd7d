package sim

import (
	"reflect"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// counts are what the processes on hosts have done. Unlike the checker, they cost a big run little.
type counts struct {
	forks int // of states
	work
	frames, bytes int
	messages      [256]int // by kind
	kinds         [256]string
	stepped       map[uint64]int // how far each stage of each generation has got
}

// work is in positions.
type work struct{ computed, redone, rebuilt, copied, reused int }

func (c *counts) message(bytes []byte) {
	if len(bytes) == 0 {
		return
	}
	kind := bytes[0]
	if c.messages[kind]++; c.messages[kind] > 1 {
		return
	}
	if m, _, err := new(wire.Coder).Decode(bytes); err == nil {
		c.kinds[kind] = reflect.TypeOf(m).Elem().Name()
	}
}

func (c *counts) note(e *record.Event) {
	switch e.Kind {
	case record.Stepped:
		key, end := e.Generation*model.MaxStages+uint64(e.Stage), e.From+e.Count
		c.computed += e.Count
		reach := c.stepped[key]
		c.redone += max(min(reach, end)-e.From, 0)
		c.stepped[key] = max(reach, end)
	case record.Rebuilt:
		c.rebuilt += e.Count
	case record.Copied:
		c.copied += e.Count
	case record.Reused:
		c.reused += e.Count
	default:
	}
}
