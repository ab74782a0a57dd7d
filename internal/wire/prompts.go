package wire

import (
	"time"

	"fernhollow.example/baton/internal/base/codec"
)

// Prompts come in PromptSizes sizes, by the time that they take. A prompt of size 0 takes up to
// shortPrompt, and each later size sizeRatio times as long. The last has no bound.
const (
	PromptSizes = 4
	shortPrompt = time.Second
	sizeRatio   = 3
)

// PromptSize returns the size of a prompt that takes some time.
func PromptSize(own time.Duration) (size int) {
	for most := shortPrompt; own > most && size < PromptSizes-1; most *= sizeRatio {
		size++
	}
	return size
}

// MaxWait is how long a new prompt may have to wait for others.
const MaxWait = 2100 * time.Millisecond

// UseMemory is the time over which [Costs.Use] is averaged. A burst that is shorter may use the room kept for a loss.
const UseMemory = 20 * time.Second

// Share is from 0 to 1. It travels in 255 steps.
type Share float64

func (s *Share) fields(c *codec.Codec) {
	steps := uint8(*s*255 + 0.5)
	c.Byte(&steps)
	*s = Share(steps) / 255
}
