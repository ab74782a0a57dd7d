package control

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/transport"
)

// TopicWork asks a gateway for its [Work] at a [Place].
const TopicWork = "work"

const askTimeout = 2 * time.Second

// Work is what gateways have at a place.
type Work struct {
	// Open counts the gateways that do not know of a cordon there, and so may send more.
	Open int `json:"open"`
	// Streams counts the requests that run there, at a gateway or at some stage.
	Streams int `json:"streams"`
	// Copies counts the standbys there.
	Copies int `json:"copies"`
}

// Progress is the sum of the gateways' answers.
type Progress struct {
	Work
	Answers int
	// Silent has an error for each gateway that gave none.
	Silent []error
}

// Done reports whether the place has no work, and will get none.
func (p Progress) Done() bool { return p.Work == Work{} && len(p.Silent) == 0 }

// AskGateways returns how far a place is from having no work.
func AskGateways(ctx context.Context, names directory.Directory, via transport.Transport, place Place) (progress Progress, err error) {
	gateways, err := names.List(ctx, roster.GatewayPrefix)
	if err != nil {
		return progress, err
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	question, _ := json.Marshal(place) // plain fields cannot fail
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, gateway := range gateways {
		if info, _ := roster.Decode(gateway.Record); info.Role != roster.Gateway {
			continue // a stage of a model by that name
		}
		asking.Go(func() {
			answer, err := node.Ask(ctx, via, gateway.Record, TopicWork, string(question))
			mu.Lock()
			defer mu.Unlock()
			progress.add(answer, err)
		})
	}
	asking.Wait()
	return progress, nil
}

func (p *Progress) add(answer []byte, err error) {
	var work Work
	if err == nil {
		err = json.Unmarshal(answer, &work)
	}
	if err != nil {
		p.Silent = append(p.Silent, err)
		return
	}
	p.Work, p.Answers = Work{p.Open + work.Open, p.Streams + work.Streams, p.Copies + work.Copies}, p.Answers+1
}
