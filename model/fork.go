package model

// Forking is an [Engine] whose states can share the memory of their first positions, as in a paged key-value
// cache. baton then counts a prefix once, however many running generations begin with it. So an engine that
// would copy the positions must not be Forking, or the stage would run out of memory.
type Forking interface {
	// ForkBlock is the number of positions that the engine shares as a whole: a power of two, up to
	// [MaxForkBlock]. Zero means that it cannot fork.
	ForkBlock() int
	// Fork is NewState for a state that begins with the first count positions of another. It gives the same
	// results as if it had imported them. count is a multiple of ForkBlock.
	//
	// Either state may then grow, fail in a call or be closed, and none of that may affect the other. If the
	// engine is [Overlapping], Fork reads its source as [State.Export] does, and may run beside another Fork.
	Fork(source State, count int, sampling Sampling) (State, error)
}

// MaxForkBlock is the largest [Forking.ForkBlock].
const MaxForkBlock = 4096

// ForkBlockOf returns an engine's [Forking.ForkBlock], or 0 if baton does not fork its states.
func ForkBlockOf(engine Engine, spec Spec) int {
	if forking, ok := engine.(Forking); ok && !spec.NoExport {
		return forking.ForkBlock()
	}
	return 0
}
