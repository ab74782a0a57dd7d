package holder

import "fernhollow.example/baton/internal/sys/clock"

// AtStake is how many generations were running when the lease ended, and could go on if the directory renewed it.
// Those of a gateway that came later have not run here, and wait for the holder to become a guest.
func (h *Holder) AtStake(now clock.Time) (count int) {
	leaseEnd := now + h.links.LeaseLeft(now)
	for _, o := range h.owners {
		if o.boundAt < leaseEnd {
			count += o.live
		}
	}
	return count
}
