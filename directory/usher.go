package directory

import "context"

// Usher is a [Directory] that has processes stand in line for the lowest free name, so that they do not all claim the
// same one. On any other directory they do, and those that lose try again.
type Usher interface {
	// InLine joins a line, and calls claim until that returns anything but [ErrHeld]. Each call gets the held names
	// with a prefix, and the number of processes that are ahead, which will take the first free ones.
	// A Claim under the call's context leaves the line in the same step as it takes its name.
	InLine(ctx context.Context, line, prefix string, claim func(ctx context.Context, held []string, ahead int) error) error
}
