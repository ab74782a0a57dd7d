package directory

import "context"

// DrainStore is a [Directory] that also remembers who left on purpose, for those who were not watching then.
type DrainStore interface {
	// NoteDrain records that a name's holder is leaving. It replaces the name's last such note.
	NoteDrain(ctx context.Context, name string, epoch Epoch) error
	// Drains returns the latest note of each name.
	Drains(ctx context.Context) (map[string]Epoch, error)
}
