package placement

import (
	"cmp"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/wire"
)

// This file bounds the fields that a loss would have a gateway send again. Each heir needs its request's,
// however short the generation is, and they are not in a holder's exposure. It also bounds the memory of fields
// and notes, which preemption cannot free.

const (
	// fieldByteTime is what it takes to send a byte of fields, and for a stage to decode it.
	fieldByteTime = 30 * time.Nanosecond
	// maxResend is what the five-second promise leaves beside maxExposed, less the time to notice a loss.
	maxResend = 2 * time.Second
	// fewFieldBytes weigh no more than the rest of a binding does.
	fewFieldBytes = 512
	// Fields and notes that take one part in trifleShare of the memory keep no request out.
	trifleShare = 32
)

var fieldsLimit = &limit{cause: "has more bytes of fields than could be sent to its peers in time", lasts: time.Second}

// extrasLimit is a guess for a request with notes, since those of the others count at their longest until a first token.
func extrasLimit(request *Request) *limit {
	return &limit{cause: "lacks the memory for this request's fields and notes", lasts: time.Second, guessed: request.Extras.Notes > 0}
}

// extrasBeside is the weight of the fields and notes at a holder that would not make way for a request.
func extrasBeside(h *Holder, request *Request) int64 {
	if request.Batch {
		return h.Report.Extras + h.Report.Batch.Extras
	}
	return h.Report.Extras
}

// extrasFit reports whether a holder's fields and notes, with those of a request, would fit its peers after its loss,
// or itself if it has none. A disk is no help with them, so the longest generation must also fit beside them.
func (f *Fleet) extrasFit(h *Holder, request *Request) bool {
	r, weight, own := &h.Report, request.Extras.Weight(f.spec, h.Stage), f.longest(h.Stage, request)
	others := extrasBeside(h, request)
	heavy, long := weight > 3*fewFieldBytes && others+weight > r.Memory/trifleShare, own > r.Memory/2
	if !heavy && !long {
		return true
	}
	var heaviest, longest int64
	for _, peer := range f.columns[h.Stage] { // also one that has just gone, whose work is on its way
		heaviest, longest = max(heaviest, extrasBeside(peer, request)), max(longest, peer.Report.Longest)
	}
	lost, left := f.loss(h)
	afterLoss := func(weight int64) int64 { return weight * int64(lost+max(left, 0)) / int64(max(left, 1)) }
	fitsBeside := func(bytes, weight int64) bool { return bytes <= r.Memory/2 || bytes+afterLoss(weight)/2 <= r.Memory }
	switch {
	case long && !fitsBeside(own, heaviest), heavy && !fitsBeside(longest, others+weight):
		return false
	case !heavy || others <= r.Memory/trifleShare: // so that any size gets in
		return true
	}
	// Once it is in, it counts at its longest until its first token. So a low guess lets in only one too many.
	likely := wire.Extras{Fields: request.Extras.Fields, Notes: cmp.Or(request.LikelyNotes, request.Extras.Notes)}
	return afterLoss(others+likely.Weight(f.spec, h.Stage)) <= times(r.Memory, 1-spareMemory*request.blame())
}

// longest is a request's part in wire.Report.Longest.
func (f *Fleet) longest(stage int, request *Request) int64 {
	return f.bytes(stage, request.Positions) + request.Extras.Fields
}

// resendsInTime reports whether a holder's fields, with those of a request, could reach its peers in time.
// Those of batch work are sent last.
func (f *Fleet) resendsInTime(h *Holder, request *Request) bool {
	if request.FieldBytes <= fewFieldBytes || h.Link.FieldBytes(request.Batch) == 0 {
		return true
	}
	// The gateway alone sends those of a whole machine.
	sent := request.FieldBytes
	for _, neighbour := range h.Neighbours() {
		sent += neighbour.Link.FieldBytes(request.Batch)
	}
	// Each peer takes its part from every gateway, and a window of it in each round trip.
	part := (h.Link.FieldBytes(request.Batch) + request.FieldBytes) / f.heirs(h)
	taken := time.Duration(part*max(h.Report.Owners, 1)) * fieldByteTime
	if s := h.Link.Session(); s != nil {
		taken = max(taken, times(s.Margin(), float64(part)/link.BulkWindow))
	}
	// The key that has had most stops sooner, since the limit cannot be stretched.
	return max(time.Duration(sent)*fieldByteTime, taken) <= times(maxResend, 1-spareMemory*request.blame())
}
