package scenes

import (
	"fmt"
	"referee/testbed"
	"slices"
	"time"
)

// Record is all that a scene saw. Times count from Began. The rules read nothing else.
type Record struct {
	Scene    string
	Began    time.Time
	Requests []*Request
	Faults   []*Fault
	Samples  []Sample
	Readings []Reading
	Notes    []string
}

// Request is one thing that a client wanted, with each try that it made.
type Request struct {
	Number                              int
	Chat, Stream, Resumable, IDs, Usage bool
	PromptTokens, MaxTokens             int
	Stop                                string
	PromptTime                          time.Duration // what reading the prompt takes with no fault
	Want                                Answer
	Bad                                 *Bad
	Attempts                            []*Attempt

	prompt      *prompt
	apiKey      string
	hangUpAfter int // tokens, or -1
	switchEvery int // tokens between resumes that nothing forced, or 0
	pauseAfter  int // tokens, or 0
}

// Bad is a request that must be rejected, and how.
type Bad struct {
	Path, Body, Header, Value string
	Status                    int
	Code, Names               string // an empty one matches anything
}

// Attempt is one HTTP exchange.
type Attempt struct {
	Gateway               string
	Seen                  int // tokens that the client had before it
	Sent, Answered, Ended time.Duration
	Status                int
	RetryAfter            string
	Events                []Event
	End                   ending
}

type ending string

const (
	clean       ending = "clean"       // the body ended in good order
	cut         ending = "cut"         // the connection broke
	unreachable ending = "unreachable" // there was never a connection
	hungUp      ending = "hung up"     // the client's own choice
	silent      ending = "silent"      // a resumable stream said nothing for 2.5 s
	abandoned   ending = "abandoned"   // no token and no ending for far longer than is promised
)

// Event is a stream's event, or a whole reply.
type Event struct {
	At      time.Duration
	Kind    kind
	Paused  time.Duration `json:",omitempty"` // how long the client then stopped reading
	ID      string        `json:",omitempty"`
	Cursor  string        `json:",omitempty"`
	Tokens  []uint16      `json:",omitempty"`
	Text    string        `json:",omitempty"` // or an error's message
	Finish  string        `json:",omitempty"`
	Code    string        `json:",omitempty"`
	Counted *Usage        `json:",omitempty"`
}

// Usage is a reply's own count of its tokens.
type Usage struct {
	Prompt     int `json:"prompt_tokens"`
	Completion int `json:"completion_tokens"`
	Total      int `json:"total_tokens"`
}

// A kind is one letter, so that a stream's order can be matched as text.
type kind string

const (
	roleEvent    kind = "r"
	tokenEvent   kind = "t"
	finishEvent  kind = "f"
	usageEvent   kind = "u"
	doneEvent    kind = "d"
	errorEvent   kind = "e"
	commentEvent kind = ":"
	wholeReply   kind = "w"
	junkEvent    kind = "?"
)

// Fault is something that a scene did to its cluster.
type Fault struct {
	What   string
	Effect effect
	Names  []string
	PIDs   []int
	Cut    bool // it was in the network
	// It struck at At, was undone at Until, and every node served again at Settled.
	At, Until, Settled time.Duration
	// RefuseAfter, if set, is how soon the gateways that it affects must turn requests away.
	RefuseAfter time.Duration
}

// Sample is one answer of "baton status".
type Sample struct {
	At   time.Duration
	Rows []testbed.Row
}

// Reading is a figure that an operator can see, and the most that a promise allows.
type Reading struct {
	Promise, What string
	At            time.Duration
	Value, Most   float64
}

func (a *Attempt) find(k kind) *Event {
	if i := slices.IndexFunc(a.Events, func(e Event) bool { return e.Kind == k }); i >= 0 {
		return &a.Events[i]
	}
	return nil
}

func (a *Attempt) completed() bool { return a.find(doneEvent) != nil || a.find(wholeReply) != nil }
func (a *Attempt) refused() bool   { return a.Status == 429 || a.Status == 503 }

func (r *Request) last() *Attempt { return r.Attempts[len(r.Attempts)-1] }

// got returns what the client ended up with. A finish chunk counts only once [DONE] has followed.
func (r *Request) got() (got Answer, counted *Usage) {
	var text []byte
	for _, a := range r.Attempts {
		for _, e := range a.Events {
			if e.Kind == tokenEvent || e.Kind == wholeReply || e.Kind == finishEvent && a.completed() {
				got.Tokens, got.Finish = append(got.Tokens, e.Tokens...), e.Finish
				text = append(text, e.Text...)
			}
			if e.Counted != nil {
				counted = e.Counted
			}
		}
	}
	got.Text = string(text)
	return got, counted
}

// describe gives enough to find an attempt in the record, the logs and "baton trace".
func (r *Request) describe(a *Attempt) string {
	id := "no id"
	if i := slices.IndexFunc(a.Events, func(e Event) bool { return e.ID != "" }); i >= 0 {
		id = a.Events[i].ID
	}
	return fmt.Sprintf("request %d (%s, prompt %d, seen %d) at %s, %.2f to %.2f s",
		r.Number, id, r.PromptTokens, a.Seen, a.Gateway, a.Sent.Seconds(), a.Ended.Seconds())
}
