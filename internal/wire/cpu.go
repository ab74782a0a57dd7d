package wire

import (
	"time"

	"fernhollow.example/baton/internal/base/codec"
)

// Probation is how long a holder must look well before gateways use it again.
const Probation = 3 * time.Second

// StarvedShare is the share of a machine's cores below which it is not worth using.
const StarvedShare = 1.0 / 3

// CPU is how a process has fared throughout about the last tenth of a second.
type CPU struct {
	// Used is how many cores it has had.
	Used float64
	// Waited is the share of the time in which it wanted one more.
	Waited float64
	// Queued means that it spent most of the time waiting for a core, or would have with work to do.
	// Its neighbours may have had the cores.
	Queued bool
	// Stopped means that it was often kept from running at all, as by a hypervisor or a quota.
	Stopped bool
	// Stalled means that it was so at least once.
	Stalled bool

	// EnginePercent is for how much of its engine's time it has had or wanted a core, over the last seconds of work.
	EnginePercent uint8
	// FirstCore is the low bits of the first core that it may use. It tells apart stages that are pinned to their own.
	FirstCore uint8
}

// Short reports whether the process wants much more CPU than it gets.
func (m CPU) Short() bool { return m.Queued || m.Stopped }

func (m *CPU) fields(c *codec.Codec) {
	c.Float(&m.Used)
	c.Float(&m.Waited)
	pinned := m.FirstCore != 0
	c.Flags(&m.Queued, &m.Stopped, &m.Stalled, &pinned)
	c.Byte(&m.EnginePercent)
	if pinned {
		c.Byte(&m.FirstCore)
	}
}
