// Package keepalive says how a stream that waits shows that its server still runs.
package keepalive

import "time"

// Comment fills a silence. With a blank line after it, the Python SDK would take it for an event with the last id and no data.
const Comment = ": keep-alive\n"

// These comments are for a client that resumes.
const (
	// CursorPrefix is followed by the latest cursor, signed anew. A wait for a token can outlast a signature.
	CursorPrefix = ": cursor "
	// Superseded comes before a cut, if another stream of the same completion has taken over.
	Superseded = ": superseded"
)

const (
	// ResumableGap is the longest that a resumable stream stays silent.
	ResumableGap = time.Second
	// PlainGap is that for any other. Comments break some clients, so it is as long as load balancers allow.
	PlainGap = 20 * time.Second
)
