// Package timesheet is one process's account of its last seconds: what its time went to, how long tokens
// spent in each phase there, and how quick its links were. Package breakdown puts a fleet's together.
//
// A process only counts, and sends nothing until it is asked. See journal/timesheets.md.
package timesheet

import (
	"time"

	"fernhollow.example/baton/internal/base/histogram"
)

// Use is something that time goes to. The uses of a process add up to the time that has passed.
type Use int

// A stage's time is that of its engine, which makes one call at a time. A gateway's is the mean of its threads'.
const (
	Model   Use = iota // in a call of the engine, apart from waits for a core
	Baton              // running baton's own code
	Core               // wanting to run, with no core to run on
	Network            // with nothing to do, while its next input was on the way
	Disk               // with nothing to do, while state was being read
	Idle
	uses
)

func (u Use) String() string {
	return [...]string{"model", "baton", "core", "network", "disk", "idle"}[u]
}

// Spent is time by its use.
type Spent [uses]time.Duration

// Add adds other time.
func (s *Spent) Add(other Spent) {
	for use, spent := range other {
		s[use] += spent
	}
}

// Share is a use's part of the whole, from 0 to 1.
func (s Spent) Share(use Use) float64 {
	var whole time.Duration
	for _, spent := range s {
		whole += spent
	}
	return float64(s[use]) / float64(max(whole, 1))
}

// Phase is a part of a token's way round the pipeline.
type Phase int

// A token goes through the first four at each stage, and then through Hop, Unread and Sending at its gateway.
const (
	Hop     Phase = iota // on the network, from the process before
	Unread               // waiting for baton to read it, or for a lost packet to come again
	Queue                // waiting for the model
	Compute              // in the model
	// FirstQueue and FirstCompute take the place of the last two for a first token. They are of its whole prompt.
	// A gateway's FirstQueue is the wait to be accepted.
	FirstQueue
	FirstCompute
	Sending // waiting to be written to its client
	// Whole and FirstWhole are the waits for a token and a first token, as the gateway saw them.
	Whole
	FirstWhole
	phases
)

func (p Phase) String() string {
	return [...]string{"network", "unread", "queue", "model", "first_queue", "first_model", "sending", "whole", "first_whole"}[p]
}

// Phases has the durations of each phase.
type Phases [phases]histogram.Durations

// Merge adds another process's.
func (p *Phases) Merge(other *Phases) {
	for phase := range p {
		p[phase].Merge(&other[phase])
	}
}

// Link is a process's link to one peer.
type Link struct {
	Peer string `json:"peer"`
	// RoundTrip is the network's part, without the time that either end took to read.
	RoundTrip time.Duration `json:"round_trip"`
	// Lossy means that some of the peer's packets had to be sent again.
	Lossy bool `json:"lossy,omitempty"`
	// Messages and Bytes came from the peer.
	Messages uint64 `json:"messages"`
	Bytes    uint64 `json:"bytes"`
}

// Sheet covers the last 5 to 10 seconds, or less in a process that has just started.
type Sheet struct {
	Name   string        `json:"name"`
	Span   time.Duration `json:"span"`
	Spent  Spent         `json:"spent"`
	Phases Phases        `json:"phases"`
	// Links are those that carried something, slowest first. Of more than maxLinks, it has an even sample.
	Links []Link `json:"links,omitempty"`
	// Positions is how many a stage computed.
	Positions uint64 `json:"positions,omitempty"`
	// EngineCPU is what an engine with processes of its own has used.
	EngineCPU time.Duration `json:"engine_cpu,omitempty"`
	Life      Life          `json:"life"`
}

// Life is totals since the process started. They may be 5 s old.
type Life struct {
	Spent Spent  `json:"spent"`
	Bytes uint64 `json:"bytes"` // that came over links
	// EngineCPU and EngineMemory are of an engine that has processes of its own. The second is no total.
	EngineCPU    time.Duration `json:"engine_cpu,omitempty"`
	EngineMemory int64         `json:"engine_memory,omitempty"`
}
