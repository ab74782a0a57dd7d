package openai

import "fernhollow.example/baton/internal/base/shares"

// pool shares something out among accounts.
type pool struct{ *shares.Pool[*tally] }

func newPool(capacity int64) *pool { return &pool{shares.New[*tally](capacity)} }

func (a *account) holder() shares.Holder[*tally] {
	return shares.Holder[*tally]{Key: a.tally, Weight: a.weight, Alone: a.alone}
}

func (p *pool) take(a *account, amount int64) bool { return p.Take(a.holder(), amount) }

func (p *pool) give(a *account, amount int64) { p.Give(a.tally, amount) }

// resource is a pool for all requests, and a reserve for resumes whose cursors the cluster has issued. Whether one
// fits its request shows only once the body has come, so a false claim can cost its key's part of the reserve.
type resource struct{ common, reserve *pool }

// claim is what one request holds of a resource.
type claim struct {
	resource
	account         *account
	resume          bool
	taken, reserved int64
}

func (c *claim) grow(amount int64) bool {
	switch {
	case c.common.take(c.account, amount):
		c.taken += amount
	case c.resume && c.reserve.take(c.account, amount):
		c.reserved += amount
	default:
		return false
	}
	return true
}

func (c *claim) release() {
	if c.taken > 0 {
		c.common.give(c.account, c.taken)
	}
	if c.reserved > 0 {
		c.reserve.give(c.account, c.reserved)
	}
}
