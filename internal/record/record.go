// Package record has the events in which a node says what it did. Package audit stores and checks them.
package record

import (
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/sys/clock"
)

// Kind says what an event records, and which of its fields are set.
type Kind uint8

// Events of any node. Name and Epoch are the node's own.
const (
	// Claimed: the directory granted Epoch of Name to the instance Value, which is 0 in old records. The grant lies between At and Until.
	Claimed Kind = iota + 1
	// Leaving: the node is about to tell its peers that it serves no more. Its record may end much later. Older records lack it.
	Leaving
	// GaveUp: a gateway took all its work from the holder whose instance is Value, or its searches stopped waiting for it.
	// Regained: it has heard that holder again.
	GaveUp
	Regained
	// Account: the node itself has noticed a [Lapse], which is in Stage and began Count milliseconds ago.
	// Value is the instance of the gateway that a holder had work of. Older records lack it.
	Account
)

// Lapse is what an [Account] tells of.
type Lapse int

// The lapses.
const (
	Paused       Lapse = iota // the node did not run
	Unanswered                // the gateway acknowledges nothing, or the holder has no lease to speak under
	Answered                  // that is over
	Disconnected              // their session has ended
)

// Lapsed returns an [Account].
func Lapsed(why Lapse, gateway uint64, lasted time.Duration, now clock.Time) Event {
	return Event{Kind: Account, At: now, Stage: int(why), Value: gateway, Count: int(lasted / time.Millisecond)}
}

// Events of an owner. All have Generation.
const (
	// Began: a request was accepted, with Count tokens of history. Value is the number of stages.
	// Source is the generation that it goes on from, or 0. From is 1 if the owner itself had preempted that one.
	// Binding stands for the completion, which its resumes share. Older records have 0.
	// Stage is how many tokens of the history the stream itself had given, before its owner launched it again.
	// From is 2 if all of those came from a transcript.
	// Name is [Inexact] if the model is. Older records do not say. Epoch.Number is [Batch] for batch work.
	Began Kind = iota + 16
	// Placed: Binding was sent to the holder of Name and Epoch, whose instance is Value, for Stage.
	Placed
	// Current: Binding became Stage's current binding, with resume point From.
	// Count is that too if the binding before it had kept only its results, and otherwise 0.
	Current
	// Lost: the owner gave Binding up. Value is a [Cause].
	Lost
	// Emitted: the token Value took place From in the history and went to the client.
	Emitted
	// Ended: the generation is over. Value is an [Ending]. Count is 1 if holders were told to keep its results for a resume.
	// From is 1 if it had come to rest, so that those are only a transcript. Stage is then the history's length, if that has any token.
	Ended
	// Told: the owner heard that Binding, of Stage, has Count positions of a long prompt or rebuild. Older records lack it.
	Told
	// Followed: the owner learned the history up to the length Count from the transcript of an earlier generation.
	Followed
)

// Events of a holder. All have Generation, Stage and Binding. Most cover Count positions from From.
const (
	// Stepped: the model was called for positions as steps. At is the time of the permit check.
	Stepped Kind = iota + 32
	// Rebuilt: the model was called for positions below the resume point.
	Rebuilt
	// Produced: the log got the positions, by any means. Value is its checksum up to their end.
	Produced
	// Reused: a new binding took its first Count positions from an earlier generation.
	// That one had had Value inputs, whose outputs the binding may produce with no step of its own.
	Reused
	// Dropped: the holder ended Binding.
	Dropped
	// Freed: it let go of the state too, so no later resume can take that over. Value is 1 if one just has,
	// and Source is then its binding. Count is 1 if an engine had failed on that state, or may have computed it wrongly.
	// Older records do not say.
	Freed
	// Bound: the holder took Binding, and chose the state that it begins with. A resume's spare chooses again as it takes over.
	Bound
	// Spoiled: the call for the positions failed, so they have no results. Binding still delivers its earlier ones.
	Spoiled
	// Drafted: the model was called for positions as drafts, with the step before them.
	Drafted
	// Kept: the inputs of drafts have come, so their outputs enter the log with no other call.
	Kept
)

// Events of a reader: a holder, or an owner, for which Binding is 0 and Stage is the number of stages.
// Source is the sender's binding, 0 for the owner. Name and Epoch are those of the sender's lease proof.
const (
	// Accepted: the reader took the positions. Value is the checksum of all its input up to their end.
	Accepted Kind = iota + 48
	// Copied: a standby took a copy of the positions from a binding of its own stage.
	Copied
	// Fenced: the reader threw the positions away, because Source was sealed or replaced.
	Fenced
	// Foreseen: the owner took the tokens that drafts gave at the positions, ahead of Source's log.
	Foreseen
)

// Inexact marks the generations of a model whose rebuilds may give other outputs.
const Inexact = "inexact"

// Batch marks the generations that are promised no pace.
const Batch = 1

// Ending is how a generation ended.
type Ending uint64

// The endings.
const (
	Completed Ending = iota
	Cancelled
	Failed
	HandedOff // cancelled by a draining owner, for a resume
)

// Cause is why a binding was lost.
type Cause uint64

// The causes.
const (
	Unrecorded Cause = iota // as in the records of older versions
	Gone                    // its process exited, or its permit ran out
	CutOff                  // its holder could not reach a neighbour
	CallFailed              // its engine failed a call, or gave a wrong result
	LogGone                 // only in the records of older versions, which gave a binding up for lack of its log
	GivenUp                 // nothing failed
)

// Event is one thing that a node did. It is recorded before its effects leave the process.
type Event struct {
	Kind Kind
	// At and Until are readings of the recording node's clock.
	At, Until  clock.Time
	Generation uint64
	Stage      int
	Binding    uint64
	Source     uint64
	From       int
	Count      int
	Value      uint64
	Name       string
	Epoch      directory.Epoch
}

// Recorder takes one node's events, one at a time.
type Recorder interface {
	Record(Event)
}

// Log is a Recorder that holds its events back until Commit.
type Log interface {
	Recorder
	Commit()
}
