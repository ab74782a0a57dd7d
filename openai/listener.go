package openai

import (
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/internal/http/connlimit"
	"fernhollow.example/baton/internal/http/keepalive"
)

const (
	// maxConnections leaves room above a gateway's default of 20,000 generations, and for as many resumes.
	maxConnections = 64_000
	// maxPulses take a few tenths of a core.
	maxPulses = 2000
	// A gateway needs descriptors for the directory and its files, and for a link and a watch to each stage.
	ownDescriptors, descriptorsPerStage = 64, 2

	// A client whose buffers are full is cut off after stallLimit.
	stallLimit = time.Minute
)

// connections bounds how many clients are connected, and how long each may block a write.
//
// Requests may pin only part of the limit, so probes and keys under their share always get in.
type connections struct {
	*connlimit.Limiter
	stall    atomic.Int64 // a time.Duration
	plainGap time.Duration
	replies  replies

	// The parts of the limit. What they leave, 5/64, is for connections that have yet to ask.
	// Resumes have as much as new requests, so that all the streams of a lost gateway fit in a full one.
	requests resource
	pulses   listeners
	probes   *pool
	sharing  *sharing
}

func newConnections(logger *slog.Logger) *connections {
	c := &connections{
		Limiter:  connlimit.New(0, logger),
		plainGap: keepalive.PlainGap,
		replies:  replies{conns: map[*connection]*outgoing{}},
		requests: resource{newPool(0), newPool(0)},
		probes:   newPool(0),
		sharing:  newSharing(),
	}
	c.setLimit(connectionLimit(connlimit.Descriptors(), 0))
	c.stall.Store(int64(stallLimit))
	return c
}

// connectionLimit keeps clients from taking the descriptors that the gateway needs to reach stages.
// A sixteenth is spare, for stages that join.
func connectionLimit(descriptors, stages int) int {
	left := descriptors - descriptors/16 - ownDescriptors - descriptorsPerStage*stages
	return min(max(left, descriptors/8), maxConnections)
}

func (c *connections) setLimit(limit int) {
	c.SetLimit(limit)
	part := func(thirtySeconds int) int64 { return int64(max(limit*thirtySeconds/32, 1)) }
	c.requests.common.Resize(part(13))
	c.requests.reserve.Resize(part(13))
	c.pulses.setLimit(min(int(part(2)), maxPulses))
	c.probes.Resize(part(1))
	c.sharing.sessions.Resize(part(1) / 2)
}

// limit returns a listener whose requests take turns, unless turns is nil.
func (c *connections) limit(inner net.Listener, turns *turns) net.Listener {
	return &listener{c.Listen(inner), c, turns}
}

type listener struct {
	net.Listener
	all   *connections
	turns *turns
}

func (l *listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newConnection(conn.(*connlimit.Conn), l.all, l.turns), nil
}
