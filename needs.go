package baton

import "fernhollow.example/baton/internal/sys/clock"

// StageNeed is one gateway's part of what recent demand needs of a stage, in processes. Add up all gateways' parts.
// Demand includes refused requests, up to as many as were accepted.
type StageNeed struct {
	// Needed is the figure to scale on. The demand would fill that many to 70%, after the stage's largest loss.
	Needed float64
	// Load is what the demand takes of the engines' time or of memory, with nothing to spare.
	Load float64
}

// Needs returns one for each stage.
func (g *Gateway) Needs() (needs []StageNeed) {
	g.process.Node.Inspect(func(clock.Time) {
		for _, need := range g.owner.Needs() {
			needs = append(needs, StageNeed(need))
		}
	})
	return needs
}
