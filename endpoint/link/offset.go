package link

import "fernhollow.example/baton/internal/sys/clock"

// offset is what frames have shown of how far our clock is ahead of the peer's. A frame that was held up shows little.
type offset struct {
	least, most clock.Time
	at          clock.Time // when that was so, by the peer's clock; 0 before the first frame
}

// around returns the bounds as they are at another time on the peer's clock.
func (o offset) around(theirs clock.Time) (least, most clock.Time) {
	drift := (theirs - o.at).Abs() / clock.MaxDrift
	return o.least - drift, o.most + drift
}

// add takes a frame's header. Its echo counts from our last frame, at spokeAt, by the peer's clock.
func (o *offset) add(h *header, spokeAt, now clock.Time) {
	least, most := min(spokeAt+clock.Shorten(h.echo-spokeAt), now)-h.sentAt, now-h.sentAt
	if o.at != 0 {
		_, known := o.around(h.sentAt)
		most = min(most, max(known, least))
	}
	*o = offset{least, most, h.sentAt}
}

// Bounds turns a time on the peer's clock into the earliest and the latest that it can be on ours.
func (s *Session) Bounds(theirs clock.Time) (earliest, latest clock.Time) {
	least, most := s.offset.around(theirs)
	return theirs + least, theirs + most
}
