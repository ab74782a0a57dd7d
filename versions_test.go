package baton_test

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/key"
	"fernhollow.example/baton/transport/tcp"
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
	c.listOlderGateway("open", func(*roster.Info) {})
	c.wantNoHandOff(baton.GatewayConfig{})
}

func TestADrainFinishesTheStreamsThatTLSKeepsFromBeingPassedOn(t *testing.T) {
	t.Parallel()
	c := newKeyedCluster(t, true)
	for stage := range c.model.Spec().Stages {
		c.startStage(baton.StageConfig{Stage: stage})
	}
	c.listOlderGateway("open", func(info *roster.Info) { info.Protocol, info.Model = link.Protocol, "other weights" })
	c.wantNoHandOff(baton.GatewayConfig{URL: "http://10.0.0.1:8080"})
}

// wantNoHandOff drains a gateway that has a successor.
func (c *cluster) wantNoHandOff(config baton.GatewayConfig) {
	t := c.t
	t.Helper()
	c.startGateway(baton.GatewayConfig{})
	leaving := c.startGateway(config)
	stream, err := leaving.Generate(t.Context(), baton.Request{Prompt: prompt(1, 5), MaxTokens: 100_000, Resumable: true})
	must(t, err)
	<-stream.Ready()
	leaving.Drain()
	time.Sleep(600 * time.Millisecond) // longer than a hand-off
	if _, err := stream.Take(); errors.Is(err, baton.ErrHandedOff) {
		t.Error("the stream was cut, though a load balancer may take it only to the other version")
	}
}

// newKeyedCluster has no stages.
func newKeyedCluster(t *testing.T, tls bool) *cluster {
	t.Helper()
	c := newCluster(t, 0)
	c.node.Transport = tcp.New(tcp.Config{Key: key.Generate(), TLS: tls})
	return c
}

func TestAClusterWithTLSPassesNoResumeOnInTheClear(t *testing.T) {
	t.Parallel()
	private := []string{"http://127.0.0.1:1", "http://[::1]:1", "http://localhost:1", "https://10.0.0.1"}
	all := append([]string{"HTTP://gateway", "http://10.0.0.1:8080"}, private...)
	for tls, want := range map[bool][]string{false: all, true: private} {
		c := newKeyedCluster(t, tls)
		for i, url := range all {
			c.listOlderGateway(strconv.Itoa(100+i), func(info *roster.Info) { info.URL = url })
		}
		if got := urlsFor(c.startGateway(baton.GatewayConfig{}), lastReleaseCursor); !slices.Equal(slices.Sorted(slices.Values(got)), want) {
			t.Errorf("with TLS %t, it goes to %q", tls, got)
		}
	}
}

func TestAClusterWithTLSPassesOnTheResumesOfAPlainGateway(t *testing.T) {
	t.Parallel()
	c := newKeyedCluster(t, true)
	c.listOlderGateway("http://10.0.0.1:8080", func(*roster.Info) {})
	var verdict error
	if urlsFor(c.startGateway(baton.GatewayConfig{}), lastReleaseCursor) == nil {
		verdict = errors.New("the resume has nowhere to go")
	}
	known.Fails(t, "tls-strands-resumes", verdict)
}
