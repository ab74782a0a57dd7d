package model

// Overlapping is an [Engine] that can move state while it computes, as a device with a copy engine of
// its own can. Copies to standbys then go at the network's rate, and no token waits for them.
// Other engines make their exports and imports between two calls of Run.
//
// If Overlaps reports true, baton calls the engine and its states from two goroutines at once:
//
//   - There is still only one Run at a time.
//   - A state is in one call at a time, except for [State.Export]. That may read positions which the
//     state has already, while a Run or an Import adds more, or another Export reads.
//   - If that Run or Import fails, the Export must still write the right bytes, or panic.
type Overlapping interface {
	Overlaps() bool
}
