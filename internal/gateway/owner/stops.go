package owner

import "fernhollow.example/baton/internal/wire"

// This file ends a resume where its reader ended the earlier stream, as at a stop string. Only the reader can find
// that, and by then the last token would have gone round again, to stages that have freed their state.

// markStop returns the history of a completed generation, if it is the reader that has found an end in it.
func (g *Generation) markStop(endOfText bool) wire.Mark {
	if !g.stops || !g.hasCursor || endOfText || g.history.Len() == g.positions {
		return wire.Mark{}
	}
	return wire.Mark{Length: g.history.Len(), Sum: g.historySum(g.history.Len())}
}

// takeStop takes the mark that a holder has kept.
func (g *Generation) takeStop(stop wire.Mark) {
	if g.stops && stop.Length > 0 {
		g.stop = stop
	}
}

// atStop compares the tokens too, since an inexact model may have given others this time.
func (g *Generation) atStop() bool {
	return g.history.Len() == g.stop.Length && g.historySum(g.stop.Length) == g.stop.Sum
}
