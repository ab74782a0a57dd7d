package directory

import "context"

// Notifier is a [Directory] that tells a process which waits for a name when to claim it again. On any other, the
// process asks twenty times a second.
type Notifier interface {
	// Notify calls due whenever another claim of a name is of use, until ctx ends: soon after each change of its record,
	// and when a claim has to time its holder. It may miss a change while the directory is in trouble. due must not block.
	Notify(ctx context.Context, name string, due func())
}
