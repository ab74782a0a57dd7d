package directory

import "context"

// ControlStore is a [Directory] that also keeps what operators have set, such as cordons. That is one
// value, which needs no lease. A cluster on any other directory has no such commands.
type ControlStore interface {
	// Controls returns the present value, which is empty at first.
	Controls(ctx context.Context) ([]byte, error)
	// SwapControls stores a value if the present one is old, and reports whether value is now stored.
	SwapControls(ctx context.Context, old, value []byte) (bool, error)
}
