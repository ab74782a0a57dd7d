package baton

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/owner"
	"fernhollow.example/baton/internal/protocol/roster"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/runtime/node"
)

const (
	// maxMoves is how many of a generation's latest moves its trace keeps.
	maxMoves    = 256
	topicLookup = "lookup"
	topicNews   = "news"
)

// Trace says where a generation ran and why it moved. It holds no text and no tokens.
type Trace struct {
	ID           string    `json:"id"`
	Gateway      string    `json:"gateway"`
	Began        time.Time `json:"began"`
	Ended        time.Time `json:"ended,omitzero"`
	PromptTokens int       `json:"prompt_tokens"`
	// Tokens counts the output, with what was seen before a resume.
	Tokens int `json:"tokens"`
	// Outcome is running, completed, cancelled or failed.
	Outcome string `json:"outcome"`
	Error   string `json:"error,omitempty"`
	// Route is as first placed, by stage.
	Route []Placement `json:"route"`
	Moves []Move      `json:"moves,omitempty"`
}

// Placement is a holder.
type Placement struct {
	Name  string `json:"name"`
	Epoch uint64 `json:"epoch"`
}

// Move is a stage of a generation changing its holder.
type Move struct {
	ID    string    `json:"id"`
	At    time.Time `json:"at"`
	Stage int       `json:"stage"`
	From  Placement `json:"from"`
	To    Placement `json:"to"`
	// Reason is about From, such as "it exited".
	Reason string `json:"reason"`
	// Position is where To went on.
	Position int `json:"position"`
}

// story is what a stream remembers for its trace.
type story struct {
	id           completionID
	began        time.Time
	promptTokens int
	route        []link.Identity
	moves        []Move
}

func placementOf(holder link.Identity) Placement {
	return Placement{Name: holder.Name, Epoch: holder.Epoch.Number}
}

func (s *story) add(m owner.Move) Move {
	move := Move{
		ID: s.id.String(), At: time.Now(), Stage: m.Stage, From: placementOf(m.From), To: placementOf(m.To),
		Reason: m.Reason, Position: m.Position,
	}
	s.moves = append(s.moves[max(len(s.moves)+1-maxMoves, 0):], move)
	return move
}

func (k *sink) trace() Trace {
	t := Trace{
		ID: k.story.id.String(), Gateway: k.gateway.owner.Name(), Began: k.story.began, PromptTokens: k.story.promptTokens,
		Tokens: k.seen + len(k.tokens), Outcome: "running", Moves: slices.Clone(k.story.moves),
	}
	for _, holder := range k.story.route {
		t.Route = append(t.Route, placementOf(holder))
	}
	return t
}

func (t Trace) ended(err error) Trace {
	t.Ended = time.Now()
	switch {
	case err == nil:
		t.Outcome = "completed"
	case errors.Is(err, ErrCancelled):
		t.Outcome = "cancelled"
	default:
		t.Outcome, t.Error = "failed", err.Error()
	}
	return t
}

// Trace returns the trace of a generation that this gateway is running.
func (g *Gateway) Trace(id string) (trace Trace, found bool) {
	g.process.node.Inspect(func(clock.Time) {
		for _, generation := range g.owner.Generations() {
			if k, ok := generation.Sink().(*sink); ok && k.story.id.String() == id {
				trace, found = k.trace(), true
			}
		}
	})
	return trace, found
}

func (g *Gateway) answer(question node.Question) ([]byte, error) {
	switch question.Topic {
	case node.TopicDrain:
		g.Drain()
		return nil, nil
	case topicLookup:
		var traces []Trace
		if trace, running := g.Trace(question.Argument); running {
			traces = append(traces, trace)
		}
		if g.config.OnLookup != nil {
			traces = append(traces, g.config.OnLookup(question.Argument)...)
		}
		return json.Marshal(traces)
	case topicNews:
		if g.config.OnNews != nil {
			return g.config.OnNews(question.Argument)
		}
	}
	return nil, fmt.Errorf("a gateway knows nothing of %q", question.Topic)
}

// Lookup asks every gateway about a completion id. It returns a trace for each time that the
// request was accepted or resumed, oldest first, and an error for gateways that did not answer.
func Lookup(ctx context.Context, config Node, id string) ([]Trace, error) {
	config, err := config.withDefaults()
	if err != nil {
		return nil, err
	}
	gateways, err := config.Directory.List(ctx, roster.GatewayPrefix)
	if err != nil {
		return nil, err
	}
	traces, errs := make([][]Trace, len(gateways)), make([]error, len(gateways))
	var asking sync.WaitGroup
	for i, gateway := range gateways {
		asking.Go(func() {
			var body []byte
			if body, errs[i] = node.Ask(ctx, config.Transport, gateway.Record, topicLookup, id); errs[i] == nil {
				errs[i] = json.Unmarshal(body, &traces[i])
			}
		})
	}
	asking.Wait()
	all := slices.Concat(traces...)
	slices.SortFunc(all, func(a, b Trace) int { return a.Began.Compare(b.Began) })
	return all, errors.Join(errs...)
}
