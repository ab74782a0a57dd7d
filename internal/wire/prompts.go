package wire

import "time"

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
