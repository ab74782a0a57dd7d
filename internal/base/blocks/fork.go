package blocks

// BlockRecords is the number of records in a block.
func (p *Pool) BlockRecords() int { return 1 << p.shift }

// Fork returns an array of the first count records, which shares their full blocks. Nobody may change those
// any more. They never go back to the pool, so the garbage collector frees them after their last array.
func (a *Array) Fork(count int) Array {
	p, full := a.pool, count>>a.pool.shift
	a.forked = max(a.forked, full)
	fork := Array{pool: p, blocks: append([]*byte(nil), a.blocks[:full]...), length: full << p.shift, forked: full}
	if full > 0 {
		fork.last = p.bytes(fork.blocks[full-1])
	}
	if rest := count - fork.length; rest > 0 {
		records, _ := a.Run(fork.length, rest)
		fork.Append(records, rest)
	}
	return fork
}
