package shares

// tabStep is the unit of a tab, so that one that grows with each token seldom takes the pool's lock.
const tabStep = 4 << 10

// Tab is the memory that one request holds. It is for one goroutine at a time.
type Tab[K comparable] struct {
	pool        *Pool[K]
	holder      Holder[K]
	allowance   int
	taken, owed int64
}

// Open returns an empty tab. Its first allowance bytes are outside the pool, so small requests always get through.
func (p *Pool[K]) Open(holder Holder[K], allowance int) Tab[K] {
	return Tab[K]{pool: p, holder: holder, allowance: allowance}
}

// ReopenAsBatch empties the tab, which from then on takes only what leaves half of the pool free.
// Memory cannot be taken back from batch work, so other work needs its room kept in advance.
func (t *Tab[K]) ReopenAsBatch() {
	t.Close()
	t.holder.batch = true
}

// Reserve reports whether the request may hold a total of bytes, and if so sets the tab to that.
func (t *Tab[K]) Reserve(total int) bool {
	more := t.beyond(total)
	switch {
	case more < 0:
		t.giveBack(-more)
	case more > 0 && !t.pool.Take(t.holder, more):
		return false
	default:
		t.taken += more
	}
	return true
}

// Hold is Reserve for a request that was accepted, and must not fail. What its key's share lacks
// becomes a debt, which gets that key's new requests refused, and no other key's.
func (t *Tab[K]) Hold(total int) {
	if !t.Reserve(total) {
		more := t.beyond(total)
		t.pool.owe(t.holder, more)
		t.owed += more
	}
}

// Close gives everything back.
func (t *Tab[K]) Close() { t.giveBack(t.taken + t.owed) }

// beyond returns how much a total would add to the tab.
func (t *Tab[K]) beyond(total int) int64 {
	steps := (max(total-t.allowance, 0) + tabStep - 1) / tabStep
	return int64(steps*tabStep) - t.taken - t.owed
}

func (t *Tab[K]) giveBack(amount int64) {
	if repaid := min(amount, t.owed); repaid > 0 {
		t.pool.owe(t.holder, -repaid)
		t.owed, amount = t.owed-repaid, amount-repaid
	}
	if amount > 0 {
		t.pool.Give(t.holder.Key, amount)
		t.taken -= amount
	}
}
