package resume

import (
	"errors"
	"hash/maphash"
	"net/http"
	"slices"
	"strconv"
	"time"
)

// This file refuses new requests here, while every gateway is full. A refusal costs a gateway nearly as much as
// starting a request does, and in an overload most requests are refusals that have come back.
//
// Gateways still choose among API keys and tiers, so each has its own count: for each request that gateways have
// accepted, they are asked about one more. See journal/overload-costs-the-excess.md.

const (
	// RefusedHeader tells a gateway how many requests like this one were refused for it, up to [MaxRefused]. Its
	// figures for scaling would miss them otherwise.
	RefusedHeader = "Baton-Refused"
	// NoQueueHeader keeps a request from waiting for room. One that a gateway has refused has had its wait.
	NoQueueHeader = "Baton-No-Queue"
	// SiblingsHeader asks a gateway to admit so many further choices with this one.
	SiblingsHeader = "Baton-Siblings"
	// PassHeader is in the answer to that, and then in each of those choices.
	PassHeader = "Baton-Sibling-Pass"
	// MaxRefused bounds what one request can add to those figures.
	MaxRefused = 1000
	// A class of requests may have spareRefusals at gateways, and one more at each tick.
	spareRefusals = 20
	// maxClasses bounds the table. Further ones are not refused here.
	maxClasses = 1 << 16
	// refusalLife is how long a gateway's refusal is repeated.
	refusalLife = time.Second
)

// class is a hash of what makes gateways refuse requests alike.
type class uint64

var classSeed = maphash.MakeSeed()

// turnedAway is what is known of a class that gateways have lately refused.
type turnedAway struct {
	latest *Reply
	at     time.Duration // by the watch's clock
	spare  int           // as of then
	untold int           // were refused here
}

func (t *turnedAway) spareAt(now time.Duration) int {
	return min(t.spare+int((now-t.at)/tick), spareRefusals)
}

func classOf(r *Request) class {
	return class(maphash.Comparable(classSeed, [...]string{r.Header.Get("Authorization"), r.Model, r.Tier}))
}

// refuseHere returns the refusal that a new request would most likely get, or nil if it is to be sent.
func (w *watch) refuseHere(r *Request) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	r.Header.Del(RefusedHeader)
	t := w.turnedAway[classOf(r)]
	if t == nil || r.Header.Get(PassHeader) != "" {
		return nil
	}
	mayHaveRoom := func(g *gateway) bool {
		return g.mayHave(r.Model) && !g.silent() && (g.beat.Ready || g.state != beating)
	}
	if t.spareAt(w.clock) <= 0 && !slices.ContainsFunc(w.gateways, mayHaveRoom) {
		t.untold++
		return t.latest
	}
	if told := min(t.untold, MaxRefused); told > 0 {
		r.Header.Set(RefusedHeader, strconv.Itoa(told))
		t.untold -= told
	}
	return nil
}

// noteVerdict takes what came of a new request that was sent.
func (w *watch) noteVerdict(r *Request, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	t := w.turnedAway[classOf(r)]
	reply, _ := errors.AsType[*Reply](err)
	switch {
	case err == nil && t != nil:
		t.spare++
	case reply == nil || reply.Code != "overloaded" && reply.Code != "no_live_stage":
	case t != nil:
		t.latest, t.spare, t.at = forAnyone(reply), max(t.spareAt(w.clock)-1, 0), w.clock
	case len(w.turnedAway) < maxClasses:
		w.turnedAway[classOf(r)] = &turnedAway{latest: forAnyone(reply), spare: spareRefusals - 1, at: w.clock}
	}
}

// forAnyone returns a refusal without what was said of its own request.
func forAnyone(refusal *Reply) *Reply {
	copied := *refusal
	copied.Header = http.Header{}
	for _, name := range []string{"Content-Type", "X-Content-Type-Options", "Retry-After"} {
		if values := refusal.Header[name]; values != nil {
			copied.Header[name] = values
		}
	}
	return &copied
}

// forgetRefusals is called at every tick.
func (w *watch) forgetRefusals() {
	for c, t := range w.turnedAway {
		if w.clock-t.at > refusalLife {
			delete(w.turnedAway, c)
		}
	}
}
