package status

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/transport"
)

// gatewayPatience outlasts a gateway's own wait for the directory.
const gatewayPatience = 2 * patience

// NoDirectory marks a report as one gateway's view, from a time when it could not read the directory.
type NoDirectory struct {
	Gateway string `json:"gateway"`
	// Seconds is how long it has run without the directory, and SecondsLeft how much longer it may. Both are 0 if it cannot.
	Seconds     int `json:"seconds"`
	SecondsLeft int `json:"seconds_left"`
}

func (n NoDirectory) String() string {
	text := "the directory does not answer " + n.Gateway
	if n.SecondsLeft > 0 {
		text += fmt.Sprintf(", which has served without it for %v and may for %v more",
			time.Duration(n.Seconds)*time.Second, time.Duration(n.SecondsLeft)*time.Second)
	}
	return text
}

// AskGateways returns the view of the first gateway that answers.
func AskGateways(ctx context.Context, via transport.Transport, gateways []directory.Record) (Report, error) {
	ctx, cancel := context.WithTimeout(ctx, gatewayPatience)
	defer cancel()
	type answer struct {
		report Report
		err    error
	}
	answers := make(chan answer, len(gateways))
	for _, gateway := range gateways {
		go func() {
			var report Report
			body, err := node.Ask(ctx, via, gateway, node.TopicStatus, "")
			if err == nil {
				err = json.Unmarshal(body, &report)
			}
			answers <- answer{report, err}
		}()
	}
	last := answer{err: errors.New("no gateway is known")}
	for range gateways {
		if last = <-answers; last.err == nil {
			break
		}
	}
	return last.report, last.err
}
