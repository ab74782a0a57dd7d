// Package keepalive says how a stream that waits shows that its server still runs, and how long a connection may be idle.
//
// A plain stream gets an event with no text, since no comment suits all clients. With a blank line after one, older
// releases of OpenAI's Go SDK fail on an empty event. With none, a client that splits the body at blank lines and
// skips comments, as vLLM's benchmark does, drops the token that follows.
package keepalive

import "time"

// IdleTimeout is how long a server keeps a connection with no request. A load balancer must close first, or a request that
// it has just sent is lost. Google's waits 10 minutes, Envoy an hour, and Amazon's up to 4,000 s.
// A server with too many connections closes the idle ones sooner.
const IdleTimeout = 2 * time.Hour

// Comment fills a silence of a resumable stream. With a blank line after it, the Python SDK would take it for an event with the last id and no data.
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
	// PlainGap is that for any other. Some clients count each event as a token, so it is as long as load balancers allow.
	PlainGap = 20 * time.Second
)
