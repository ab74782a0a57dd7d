package steer

// This file foresees how long answers will be. max_tokens says little, since most answers end far sooner.

// firstOutput is the output that holders reserve for, until some answers have ended.
const firstOutput = 256

type forecast struct {
	output  float64 // of a typical answer
	answers int     // that have ended
	growth  growth  // the sum over running generations
}

// growth is positions that admission counts beyond those that holders reserve.
type growth struct {
	// seen is for an answer that has turned out long. It may go on for half as long again.
	seen int
	// feared is more, for a gateway that has seen few answers end. A limit weighs as much as one of those.
	feared int
}

func (g growth) total() int { return g.seen + g.feared }

func (f *forecast) growthOf(p *plan, length int) growth {
	reserved := max(p.expected, length)
	seen := max(min(length+(length-p.prompt)/2, p.positions), reserved)
	feared := max(p.expected+(p.positions-p.expected)/(f.answers+1), seen)
	return growth{seen - reserved, feared - seen}
}

// means returns the growth for each of the gateway's generations, and for each of other gateways'.
// A few long answers here say little of those, and what a new gateway fears says nothing.
func (f *forecast) means(live int) (own, others int) {
	return f.growth.total() / max(live, 1), f.growth.seen / (live + fewGenerations)
}

// follow brings a running generation's part up to date.
func (f *forecast) follow(p *plan, length int) { f.setGrowth(p, f.growthOf(p, length)) }

func (f *forecast) setGrowth(p *plan, g growth) {
	f.growth.seen += g.seen - p.growth.seen
	f.growth.feared += g.feared - p.growth.feared
	p.growth = g
}

func (f *forecast) ended(p *plan, length int, completed bool) {
	f.setGrowth(p, growth{})
	if completed {
		f.answers++
		f.output += (float64(length-p.prompt) - f.output) / 64
	}
}
