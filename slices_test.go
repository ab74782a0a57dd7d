package baton_test

import (
	"bytes"
	"slices"
	"testing"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
)

func TestARelayedStreamDoesNotKeepTheCallersPrompt(t *testing.T) {
	c, gateways, request := newCells(t)
	want := c.want(request)
	stream := relayed(t, gateways[1], request)
	copy(request.Prompt, prompt(2, len(request.Prompt)))
	gateways[0].Close()
	if got, err := readToEnd(stream); err != nil || !slices.Equal(got, want) {
		t.Errorf("it ended with %v after %d tokens, and not with its own answer", err, len(got))
	}
}

type withSpec struct {
	baton.Model
	spec model.Spec
}

func (m withSpec) Spec() model.Spec { return m.spec }

func TestAGatewaySharesNoSliceWithItsCaller(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	spec := c.model.Spec()
	spec.Fields = slices.Clone(spec.Fields)
	c.model = withSpec{c.model, spec}
	secret := bytes.Repeat([]byte("s"), 32)
	gateway := c.startGateway(baton.GatewayConfig{CursorSecret: secret})
	resume := c.interrupted(gateway, baton.Request{Prompt: prompt(1, 5), MaxTokens: 100_000, Resumable: true})

	if clear(spec.Fields); gateway.Spec().Fields[0] == "" {
		t.Error("it kept the model's fields")
	}
	if clear(gateway.Spec().Fields); gateway.Spec().Fields[0] == "" {
		t.Error("it gave its own fields away")
	}
	if clear(secret); !gateway.Issued(resume.Cursor, "") {
		t.Error("it kept the caller's secret")
	}
	for _, record := range gateway.View() {
		clear(record.Meta)
	}
	if gateway.View()[0].Meta[0] == 0 {
		t.Error("it gave its own records away")
	}
}
