// Package keepalive says how a stream that waits shows that its server still runs.
package keepalive

import "time"

// Comment fills a silence. With a blank line after it, the Python SDK would take it for an event with the last id and no data.
const Comment = ": keep-alive\n"

const (
	// ResumableGap is the longest that a resumable stream stays silent.
	ResumableGap = time.Second
	// PlainGap is that for any other. Comments break some clients, so it is as long as load balancers allow.
	PlainGap = 20 * time.Second
)
