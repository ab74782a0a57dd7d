package health

import (
	"math"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file says how much evidence it takes to tell a lost machine from lost packets.
//
// A lost packet holds up one connection, and says nothing of the next. So each silent link to a machine, and each
// dial of a witness that fails, is a separate miss. Where one packet in 1,000 is lost, three misses together are not
// bad luck. Where one in twenty is, it takes nine. Witnesses make the dials that are lacking side by side, so that
// costs no time.

const (
	// lossFrames is about how many of a machine's latest frames its loss rate goes by.
	lossFrames = 64
	// dialPackets must all arrive for a witness to reach a suspect.
	dialPackets = 6
	// badLuck is the accepted chance that all those misses befall a machine that is well.
	badLuck = 1e-5
	// Loss is heavy once a machine has lost chanceLosses more than usualLoss of its frames. At most maxExcess are held against it.
	usualLoss, chanceLosses, maxExcess = 0.02, 3, 8
	// Heavy loss often holds a heartbeat up for resendTime, since TCP's timer sends a packet again after 200 and 600 ms.
	resendTime = 400 * time.Millisecond
)

// lossRate follows the packets that a machine sends to this gateway.
type lossRate struct {
	share  float64
	excess float64    // losses beyond usualLoss
	lastAt clock.Time // of the latest loss
}

// add takes some frames that have arrived, and whether a packet was lost among them.
func (r *lossRate) add(frames int, lost bool, now clock.Time) {
	r.share *= math.Exp(-float64(frames) / lossFrames)
	r.excess = max(r.excess-usualLoss*float64(frames), 0)
	if lost {
		r.share, r.excess, r.lastAt = min(r.share+1.0/lossFrames, 0.5), min(r.excess+1, maxExcess), now
	}
}

func (r *lossRate) heavy(now clock.Time) bool {
	return r.excess > chanceLosses && now-r.lastAt < lateMemory
}

// missesNeeded is how many connections to the machine must fail together.
func (r *lossRate) missesNeeded() int {
	miss := 1 - math.Pow(1-r.share, dialPackets)
	return int(math.Ceil(math.Log(badLuck) / math.Log(miss))) // 0 if nothing is lost
}

// noteLoss asks the kernel whether packets from the holder have been lost.
func (h *Holder) noteLoss(now clock.Time) {
	if s := h.Link.Session(); s != nil && s.Connected() {
		frames, lost := s.Arrivals()
		h.domain.loss.add(frames, lost, now)
	}
}

// dialsNeeded is how many of the witnesses' dials must fail, besides the links that the gateway itself finds silent.
func (q *inquiry) dialsNeeded() int {
	m, silent := q.suspect.domain, 0
	for _, h := range m.holders {
		if h == q.suspect || h.suspect && m.heardAt <= q.openedAt {
			silent++
		}
	}
	return max(m.loss.missesNeeded()-silent, 1)
}
