package directory

import "context"

// DealStore is a [Directory] that also keeps, for each version of a model, how its gateways have divided a large fleet
// into cells. It may lose a value, since gateways put it back. On any other directory, each gateway divides the fleet alone.
type DealStore interface {
	// Deal returns a version's present value, which is empty at first. If that is still known, it need not travel.
	Deal(ctx context.Context, version string, known []byte) ([]byte, error)
	// SwapDeal stores a value if the present one is old, and returns whichever is now stored.
	SwapDeal(ctx context.Context, version string, old, value []byte) ([]byte, error)
}
