package link

import "time"

// QueuesOver reports whether the latest round trip waited longer than some time in the network, and not for a busy reader.
func (s *Session) QueuesOver(limit time.Duration) bool {
	const smoothing = 8 // one round trip is this part of the kernel's average
	return s.Queueing() > limit && smoothing*s.table.network.QueueWait(s.conn) > limit
}

// NoteCrowded records that a window of some bytes has made the latest round trip queue. See [Table.Crowding].
func (s *Session) NoteCrowded(window int) {
	s.table.cable.add(s.Queueing()*BulkWindow/time.Duration(window), s.table.now)
}
