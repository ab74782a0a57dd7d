package steer

// This file foresees how long answers will be. max_tokens says little, since most answers end far sooner.

// firstOutput is the output that holders reserve for, until some answers have ended.
const firstOutput = 256

type forecast struct {
	output  float64 // of a typical answer
	answers int     // that have ended
	growth  int     // the sum of plan.growth
}

// growthOf is how many positions admission counts for a generation, beyond those that its holders reserve.
// Its limit weighs as much as one answer that has been seen. And it may always go on for half as long again,
// so admission closes as soon as answers turn out long.
func (f *forecast) growthOf(p *plan, length int) int {
	bySeen := p.expected + (p.positions-p.expected)/(f.answers+1)
	byOwn := min(length+(length-p.prompt)/2, p.positions)
	return max(bySeen, byOwn) - max(p.expected, length)
}

// follow brings a running generation's part up to date.
func (f *forecast) follow(p *plan, length int) {
	growth := f.growthOf(p, length)
	f.growth, p.growth = f.growth+growth-p.growth, growth
}

func (f *forecast) ended(p *plan, length int, completed bool) {
	f.growth -= p.growth
	if completed {
		f.answers++
		f.output += (float64(length-p.prompt) - f.output) / 64
	}
}
