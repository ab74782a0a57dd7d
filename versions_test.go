package baton_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/roster"
)

// listOlderGateway lists a gateway of the last release, with the cluster's model.
func (c *cluster) listOlderGateway(name string, change func(*roster.Info)) {
	c.t.Helper()
	spec := c.model.Spec()
	info := roster.Info{Role: roster.Gateway, Model: roster.Fingerprint(spec), ModelName: spec.Name, Protocol: link.Protocol - 1, URL: name}
	change(&info)
	_, err := c.node.Directory.Claim(c.t.Context(), directory.Record{Name: roster.GatewayPrefix + name, Instance: 1, Meta: info.Encode()})
	must(c.t, err)
}

func urlsFor(gateway *baton.Gateway, cursor string) (urls []string) {
	for _, other := range gateway.GatewaysFor(cursor, "") {
		urls = append(urls, other.URL)
	}
	return urls
}

func TestACursorOfTheLastReleaseBelongsToItsGateways(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.listOlderGateway("draining", func(info *roster.Info) { info.Draining = true })
	c.listOlderGateway("open", func(*roster.Info) {})
	c.listOlderGateway("stranger", func(info *roster.Info) { info.ModelName = "another" })
	gateway := c.startGateway(baton.GatewayConfig{})
	if got := urlsFor(gateway, lastReleaseCursor); !slices.Equal(got, []string{"open", "draining"}) {
		t.Errorf("it goes to %q", got)
	}
	own := c.interrupted(gateway, baton.Request{Prompt: prompt(1, 5), MaxTokens: 100_000, Resumable: true})
	if got := urlsFor(gateway, own.Cursor); got != nil {
		t.Errorf("one of this release goes to %q", got)
	}
}

// A version that only declares more fields can take the resume, but not its state.
func TestACursorBelongsToTheVersionThatHoldsItsState(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	resume := c.interrupted(c.startGateway(baton.GatewayConfig{URL: "old"}), baton.Request{Prompt: prompt(1, 5), MaxTokens: 100_000, Resumable: true})
	c.listOlderGateway("older", func(*roster.Info) {})
	spec := c.model.Spec()
	spec.Fields = append(slices.Clip(spec.Fields), "more")
	c.model = respecified{c.model, spec}
	if got := urlsFor(c.startGateway(baton.GatewayConfig{}), resume.Cursor); !slices.Equal(got, []string{"old"}) {
		t.Errorf("it goes to %q", got)
	}
}

func TestADrainBesideAnOlderReleaseFinishesItsStreams(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.startGateway(baton.GatewayConfig{})
	c.listOlderGateway("open", func(*roster.Info) {})
	leaving := c.startGateway(baton.GatewayConfig{})
	stream, err := leaving.Generate(t.Context(), baton.Request{Prompt: prompt(1, 5), MaxTokens: 100_000, Resumable: true})
	must(t, err)
	<-stream.Ready()
	leaving.Drain()
	time.Sleep(600 * time.Millisecond) // longer than a hand-off
	if _, err := stream.Take(); errors.Is(err, baton.ErrHandedOff) {
		t.Error("the stream was cut, though a load balancer may take it only to the older gateway")
	}
}
