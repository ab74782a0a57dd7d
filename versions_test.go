package baton_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/key"
	"fernhollow.example/baton/transport/tcp"
)

// listOlderGateway lists a gateway of the release that issued lastReleaseCursor, with the cluster's model.
func (c *cluster) listOlderGateway(name string, change func(*roster.Info)) {
	c.t.Helper()
	spec := c.model.Spec()
	info := roster.Info{Role: roster.Gateway, Model: roster.Fingerprint(spec), ModelName: spec.Name, Protocol: 3, URL: name}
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
	c.declareMoreFields()
	if got := urlsFor(c.startGateway(baton.GatewayConfig{}), resume.Cursor); !slices.Equal(got, []string{"old"}) {
		t.Errorf("it goes to %q", got)
	}
}

// declareMoreFields makes the next processes another version, whose cursors look the same.
func (c *cluster) declareMoreFields() {
	spec := c.model.Spec()
	spec.Fields = append(slices.Clip(spec.Fields), "more")
	c.model = respecified{c.model, spec}
}

// A machine drains with its gateway, so the state has moved to other stages of the same version.
func TestACursorBelongsToItsVersionAfterItsHoldersHaveLeft(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.node.DrainTimeout = time.Millisecond
	holders := c.startReplica(0)
	resume := c.interrupted(c.startGateway(baton.GatewayConfig{URL: "old"}), baton.Request{Prompt: prompt(1, 5), MaxTokens: 100_000, Resumable: true})
	old := c.model
	c.declareMoreFields()
	newer := c.startGateway(baton.GatewayConfig{})
	drainAll(t, holders)
	c.model = old
	c.startGateway(baton.GatewayConfig{URL: "later"}) // whoever sees this has seen them leave
	eventually(t, 5*time.Second, "it goes to both gateways of its version", func() bool { return len(urlsFor(newer, resume.Cursor)) == 2 })
}

// Its stages still have the results, but no gateway of their version is left to ask for them.
func TestAResumeIsRefusedWhileAnotherVersionHasItsResults(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	holders := c.startReplica(0)
	old := c.startGateway(baton.GatewayConfig{URL: "old"})
	request := baton.Request{Prompt: prompt(1, 5), MaxTokens: 8, Resumable: true}
	stream, err := old.Generate(t.Context(), request)
	must(t, err)
	var tokens []baton.Token
	for token, err := range stream.Tokens() {
		must(t, err)
		tokens = append(tokens, token)
	}
	request.Seen, request.Cursor = tokens[:1], string(stream.AppendCursor(nil, 1))
	old.Close()
	c.declareMoreFields()
	c.startReplica(1)
	newer := c.startGateway(baton.GatewayConfig{})
	if _, err := newer.Generate(t.Context(), request); !errors.Is(err, baton.ErrNoLiveStage) {
		t.Errorf("while they have them, the resume got: %v", err)
	}
	drainAll(t, holders)
	eventually(t, 5*time.Second, "it is taken once they have left", func() bool {
		_, err := newer.Generate(t.Context(), request)
		return err == nil
	})
}

func (c *cluster) startReplica(replica int) (holders []*baton.Stage) {
	for stage := range c.model.Spec().Stages {
		holders = append(holders, c.startStage(baton.StageConfig{Stage: stage, Replica: replica}))
	}
	return holders
}

func drainAll(t *testing.T, holders []*baton.Stage) {
	t.Helper()
	for _, h := range holders {
		h.Drain()
	}
	for _, h := range holders {
		must(t, h.Wait())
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
	c.listOlderGateway("open", func(info *roster.Info) { info.Protocol, info.Model = wire.Protocol, "other weights" })
	c.wantNoHandOff(baton.GatewayConfig{URL: "http://10.0.0.1:8080"})
}

// wantNoHandOff drains a gateway that has a successor.
func (c *cluster) wantNoHandOff(config baton.GatewayConfig) {
	t := c.t
	t.Helper()
	c.startGateway(baton.GatewayConfig{})
	leaving := c.startGateway(config)
	eventually(t, 15*time.Second, "the gateway has heard its stages", func() bool { return leaving.Ready() == nil })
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

// The body takes many frames of a tunnel, each way.
func TestAClusterWithTLSPassesOnTheResumesOfAPlainGateway(t *testing.T) {
	t.Parallel()
	c := newKeyedCluster(t, true)
	for stage := range c.model.Spec().Stages {
		c.startStage(baton.StageConfig{Stage: stage})
	}
	echo := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		_, _ = w.Write(body)
	}))
	defer echo.Close()
	plain := c.startGateway(baton.GatewayConfig{URL: "http://0.0.0.0:1"})
	plain.AcceptRelays(func() (net.Conn, error) { return net.Dial("tcp", echo.Listener.Addr().String()) })
	resume := c.interrupted(plain, baton.Request{Prompt: prompt(1, 5), MaxTokens: 100_000, Resumable: true})
	c.declareMoreFields()
	others := c.startGateway(baton.GatewayConfig{}).GatewaysFor(resume.Cursor, "")
	if len(others) != 1 || others[0].URL != "baton://0.0.0.0:1" {
		t.Fatalf("it goes to %v", others)
	}
	sent := strings.Repeat("a prompt ", 20_000)
	reply, err := (&http.Client{Transport: others[0]}).Post(others[0].URL, "text/plain", strings.NewReader(sent))
	must(t, err)
	defer reply.Body.Close()
	if got, err := io.ReadAll(reply.Body); string(got) != sent || err != nil {
		t.Errorf("%d of %d bytes came back, with %v", len(got), len(sent), err)
	}
}

func TestAnotherMachinesLoopbackIsReachedThroughATunnel(t *testing.T) {
	t.Parallel()
	for _, tls := range []bool{false, true} {
		c := newKeyedCluster(t, tls)
		for stage := range c.model.Spec().Stages {
			c.startStage(baton.StageConfig{Stage: stage})
		}
		issuer := c.startGateway(baton.GatewayConfig{URL: "http://127.0.0.1:1"})
		resume := c.interrupted(issuer, baton.Request{Prompt: prompt(1, 5), MaxTokens: 100_000, Resumable: true})
		for i, url := range []string{"http://127.0.0.1:2", "https://localhost:3", "http://[::]:4"} {
			info := roster.Info{Role: roster.Gateway, Model: issuer.ModelVersion(), ModelName: issuer.Spec().Name, Protocol: wire.Protocol, URL: url}
			// With no port, the address is never dialed.
			record := directory.Record{Name: roster.GatewayPrefix + strconv.Itoa(100+i), Address: "192.0.2.1:none", Instance: 1, Meta: info.Encode()}
			_, err := c.node.Directory.Claim(t.Context(), record)
			must(t, err)
		}
		c.declareMoreFields()
		got := slices.Sorted(slices.Values(urlsFor(c.startGateway(baton.GatewayConfig{}), resume.Cursor)))
		if !slices.Equal(got, []string{"baton://127.0.0.1:2", "baton://[::]:4", "baton://localhost:3", "http://127.0.0.1:1"}) {
			t.Errorf("with TLS %t, it goes to %q", tls, got)
		}
	}
}
