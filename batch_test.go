package baton_test

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
)

// rearranging is a model whose engines treat the batch as their own.
type rearranging struct {
	baton.Model
	model.Engine
}

func (m rearranging) Load(stage int) (_ model.Engine, err error) {
	m.Engine, err = m.Model.Load(stage)
	return m, err
}

func (m rearranging) Run(batch []model.Step) error {
	time.Sleep(time.Millisecond) // so that steps gather
	slices.Reverse(batch)
	err := m.Engine.Run(batch)
	for i := range batch {
		batch[i].Position, batch[i].Out = batch[i].Position+batch[i].Count, nil
	}
	return err
}

func TestAnEngineMayRearrangeItsBatch(t *testing.T) {
	t.Parallel()
	plain := newCluster(t, 0)
	c := newClusterOf(t, rearranging{Model: plain.model}, 1)
	gateway := c.startGateway(baton.GatewayConfig{})
	streams := map[*baton.Stream]baton.Request{}
	for i := range 20 {
		request := baton.Request{Prompt: prompt(i, 1+3*i), MaxTokens: 10}
		stream, err := generateWhenAdmitted(t, gateway, request)
		must(t, err)
		streams[stream] = request
	}
	for stream, request := range streams {
		var got []baton.Token
		for token, err := range stream.Tokens() {
			must(t, err)
			got = append(got, token)
		}
		if want := plain.want(request); !slices.Equal(got, want) || !slices.Equal(c.want(request), want) {
			t.Errorf("got %v, and %v with no cluster; want %v", got, c.want(request), want)
		}
	}
}
