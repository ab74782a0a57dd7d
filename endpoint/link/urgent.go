package link

// IsUrgent reports whether a frame is a juror's or a witness's. Leases and verdicts wait for those, and they cost
// next to nothing, so a busy node takes them ahead of other connections' frames.
func IsUrgent(frame []byte) bool {
	return len(frame) > 0 && (frame[0] == frameCourt || frame[0] == frameCheck || frame[0] == frameFinding)
}
