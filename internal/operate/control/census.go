package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/transport"
)

// This file finds every process that serves, and not only those that the directory lists. A stage knows
// the gateways that use it, and a gateway the stages that it uses.

// Topic has a [Question] as its argument, and an [Answer] as its answer, both in JSON.
const Topic = "work"

const (
	askTimeout = 2 * time.Second
	// maxAsking stays under the usual limit on open files.
	maxAsking = 512
)

// Question asks a process for its work at a place, which may be empty. A gateway first takes the controls, if they are newer.
type Question struct {
	Place
	Controls Controls `json:"controls,omitzero"`
	// Stages asks gateways for [Answer.Usable].
	Stages bool `json:"stages,omitzero"`
	// VanishedAreOff is the operator's word that machines which have lost their leases, and cannot be reached, are off.
	VanishedAreOff bool `json:"-"`
}

// Answer is what one process says. A stage gives only itself and its peers.
type Answer struct {
	Work
	Self     directory.Record `json:"self,omitzero"`
	Controls Controls         `json:"controls,omitzero"`
	// Peers are processes that serve with this one, and that the directory may not list. Quiet ones may be long gone.
	Peers []directory.Record `json:"peers,omitempty"`
	Quiet []directory.Record `json:"quiet,omitempty"`
	// Lapsed are those at the place whose leases have run out lately.
	Lapsed []directory.Record `json:"lapsed,omitempty"`
	// Usable says whether the gateway has found each of its stages fit for work, by opinion.Key. It is still trying Untried of them.
	Usable  map[string]bool `json:"usable,omitempty"`
	Untried int             `json:"untried,omitzero"`
}

// Work is what gateways have at a place.
type Work struct {
	// Open counts the gateways that may still send more there, or take more there.
	Open int `json:"open"`
	// Streams counts the requests that run there, at a gateway or at some stage, and the replies still being sent.
	Streams int `json:"streams"`
	// Copies counts the standbys there.
	Copies int `json:"copies"`
}

// Census is the sum of the answers to a question.
type Census struct {
	Work
	// Newest are the newest controls of any gateway.
	Newest Controls
	// Gateways are those that answered, and There the processes that were found at the place.
	Gateways, There []directory.Record
	// Silent has an error for each gateway that gave no answer, and each such stage that is or may be at the place.
	Silent []error
	// Unheard are all that were asked and gave no answer, wherever they are.
	Unheard []directory.Record
	// Expected are the processes at the place that were asked, and are not known to have ended.
	Expected []directory.Record
	// Vanished are the lapsed processes at the place whose whole machine cannot be reached. Only the gateways are Silent.
	Vanished []directory.Record
	// Absent are the others there that are listed and silent, or have lapsed, and may yet serve again.
	Absent []directory.Record
	// Usable is true for a stage that any gateway outside the place can use, and Untried is the sum of theirs.
	Usable  map[string]bool
	Untried int

	question Question
	via      transport.Transport
}

// Done reports whether the place has no work, and will get none.
func (c Census) Done() bool { return c.Work == Work{} && len(c.Silent) == 0 }

// AskAll puts a question to the processes that the directory lists, and then to any others that their answers name.
// Those that an earlier census expects must answer too, or be seen to have ended: a paused one outlives its lease.
func AskAll(ctx context.Context, names directory.Directory, via transport.Transport, question Question, expected ...directory.Record) (Census, error) {
	census := Census{question: question, via: via, Usable: map[string]bool{}}
	entries, err := names.List(ctx, "")
	var lapsed []directory.Record
	if err == nil {
		lapsed, err = lapsedAt(ctx, names, question.Place)
	}
	if err != nil {
		census.Expected = expected
		return census, err
	}
	var listed []directory.Record
	for _, entry := range entries {
		// Only gateways of its own protocol use a stage, and one of another protocol may not know the topic.
		if info, _ := roster.Decode(entry.Record); info.Role == roster.Gateway || info.Protocol == wire.Protocol {
			listed = append(listed, entry.Record)
		} else if question.Has(info.Host, info.Zone) {
			census.There = append(census.There, entry.Record)
		}
	}
	census.spread(ctx, listed, expected, lapsed)
	return census, ctx.Err()
}

// lapsedAt returns what the directory knows of [Answer.Lapsed]. It keeps a lapsed holder for as long as no gateway answers for it.
func lapsedAt(ctx context.Context, names directory.Directory, place Place) (lapsed []directory.Record, err error) {
	store, ok := names.(interface {
		Lapsed(context.Context) ([]directory.Entry, error)
	})
	if !ok || place == (Place{}) {
		return nil, nil
	}
	entries, err := store.Lapsed(ctx)
	for _, entry := range entries {
		if info, _ := roster.Decode(entry.Record); place.Has(info.Host, info.Zone) {
			lapsed = append(lapsed, entry.Record)
		}
	}
	return lapsed, err
}

// AskGatewaysAgain is a cheap look at the work. It is blind to gateways that have come since.
func (c Census) AskGatewaysAgain(ctx context.Context) Census {
	next := Census{question: c.question, via: c.via, Usable: map[string]bool{}}
	for _, r := range next.ask(ctx, c.Gateways) {
		next.add(r, true)
	}
	return next
}

type reply struct {
	Answer
	from directory.Record
	err  error
}

func (c *Census) spread(ctx context.Context, next, expected, lapsed []directory.Record) {
	var replies []reply
	asked, serves := map[uint64]bool{}, map[uint64]bool{} // by instance
	quiet := slices.Concat(expected, lapsed)
	for len(next)+len(quiet) > 0 {
		for _, process := range next {
			serves[process.Instance] = true
		}
		round := slices.DeleteFunc(slices.Concat(next, quiet), func(process directory.Record) (was bool) {
			was, asked[process.Instance] = asked[process.Instance], true
			return was
		})
		next, quiet = nil, nil
		for _, r := range c.ask(ctx, round) {
			replies, next, quiet = append(replies, r), append(next, r.Peers...), append(quiet, r.Quiet...)
			lapsed, quiet = append(lapsed, r.Lapsed...), append(quiet, r.Lapsed...)
		}
	}
	var vanished []reply
	for _, r := range replies {
		isAsked := func(process directory.Record) bool { return process.Instance == r.from.Instance }
		mayRun := slices.ContainsFunc(expected, isAsked)
		if i := slices.IndexFunc(lapsed, isAsked); i >= 0 && !mayRun && !serves[r.from.Instance] {
			r.from, mayRun = lapsed[i], r.hangs() // a link tells of neither host nor zone
			if r.isUnreachable() && !r.showsEnd(replies) {
				vanished = append(vanished, r)
			} else if !r.isUnreachable() { // one that has woken answers before it is listed again
				c.Absent = append(c.Absent, r.from)
			}
		} else if info, _ := roster.Decode(r.from); r.err != nil && !r.showsEnd(replies) && c.question.Has(info.Host, info.Zone) {
			c.Absent = append(c.Absent, r.from)
		}
		c.add(r, serves[r.from.Instance] || mayRun && !r.showsEnd(replies))
	}
	c.doubt(vanished)
}

// doubt takes lapsed processes that no connection reaches. A machine that is paused or cut off looks like one that is
// off, and its gateway may still have clients. If others on it answer, only the address has gone, as a pod's does.
func (c *Census) doubt(vanished []reply) {
	for _, r := range vanished {
		info, _ := roster.Decode(r.from)
		hostAnswers := slices.ContainsFunc(c.There, func(other directory.Record) bool {
			theirs, _ := roster.Decode(other)
			return theirs.Host == info.Host
		})
		if hostAnswers || c.question.VanishedAreOff {
			continue
		}
		if c.Vanished = append(c.Vanished, r.from); info.Role == roster.Gateway { // a lapsed stage has no work
			c.Silent = append(c.Silent, fmt.Errorf("host %s may only be paused or cut off; if it is off, add --force: %w", info.Host, r.err))
		}
	}
}

func (r reply) isUnreachable() bool {
	failure, ok := errors.AsType[*net.OpError](r.err)
	return ok && failure.Op == "dial"
}

// hangs reports whether the process's port took the connection, and no answer came.
func (r reply) hangs() bool {
	return errors.Is(r.err, context.DeadlineExceeded) && !r.isUnreachable()
}

// showsEnd reports whether nothing listens at the process's address, or another has answered there.
func (r reply) showsEnd(all []reply) bool {
	return errors.Is(r.err, syscall.ECONNREFUSED) ||
		slices.ContainsFunc(all, func(other reply) bool { return other.err == nil && other.from.Address == r.from.Address })
}

func (c *Census) ask(ctx context.Context, processes []directory.Record) []reply {
	replies := make([]reply, len(processes))
	var asking errgroup.Group
	asking.SetLimit(maxAsking)
	for i, process := range processes {
		asking.Go(func() error {
			answer, err := Ask(ctx, c.via, process, c.question)
			replies[i] = reply{answer, process, err}
			return nil
		})
	}
	_ = asking.Wait() // each reply has its own error
	return replies
}

func (c *Census) add(r reply, serves bool) {
	if r.Self.Name != "" {
		r.from.Name, r.from.Meta = r.Self.Name, r.Self.Meta // a link tells of neither host nor zone
	}
	info, _ := roster.Decode(r.from)
	isThere := c.question.Has(info.Host, info.Zone)
	if isThere && (serves || r.err == nil) {
		c.Expected = append(c.Expected, r.from)
	}
	if r.err != nil {
		c.Unheard = append(c.Unheard, r.from)
		if serves && (isThere || info.Role != roster.Stage) {
			c.Silent = append(c.Silent, r.err)
		}
		return
	}
	if c.question.Place != (Place{}) {
		c.Work = Work{c.Open + r.Open, c.Streams + r.Streams, c.Copies + r.Copies}
	}
	c.Untried += r.Untried
	for stage, usable := range r.Usable {
		c.Usable[stage] = c.Usable[stage] || usable && !isThere
	}
	if r.Controls.Serial > c.Newest.Serial {
		c.Newest = r.Controls
	}
	if info.Role == roster.Gateway {
		c.Gateways = append(c.Gateways, r.from)
	}
	if isThere {
		c.There = append(c.There, r.from)
	}
}

// Ask puts a question to one process.
func Ask(ctx context.Context, via transport.Transport, process directory.Record, question Question) (answer Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	argument, _ := json.Marshal(question) // plain fields cannot fail
	text, err := node.Ask(ctx, via, process, Topic, string(argument))
	if err == nil {
		err = json.Unmarshal(text, &answer)
	}
	return answer, err
}
