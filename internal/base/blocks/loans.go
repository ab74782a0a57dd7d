package blocks

// This file lets a link send records from where they are, and send them again, after their array has let go of them.

// Loan keeps one block from being used again. A pool that lends is for one goroutine at a time.
type Loan struct {
	pool  *Pool
	block *byte
	users int
	freed bool // no array has the block any more
}

// Lend keeps a record's block as it is until the loan is returned, once for each call.
func (a *Array) Lend(index int) *Loan {
	p, block := a.pool, a.blocks[index>>a.pool.shift]
	loan := p.lent[block]
	if loan == nil {
		loan = &Loan{pool: p, block: block}
		p.lent[block] = loan
	}
	loan.users++
	return loan
}

// Return ends one use.
func (l *Loan) Return() {
	if l.users--; l.users > 0 {
		return
	}
	if delete(l.pool.lent, l.block); l.freed {
		l.pool.free.Put(l.block)
	}
}

// ForgetLoans is for when all borrowers are gone, and will neither read nor return anything.
func (p *Pool) ForgetLoans() { clear(p.lent) }

func (p *Pool) put(block *byte) {
	if loan := p.lent[block]; loan != nil {
		loan.freed = true
	} else {
		p.free.Put(block)
	}
}
