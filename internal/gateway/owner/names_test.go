package owner

import (
	"testing"

	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

func TestOnlyFieldsThatStateDependsOnNameAChunk(t *testing.T) {
	spec := model.Spec{Stages: 1, Fields: []string{"adapter", "min_p"}, StateFields: []string{"adapter"}, StateIgnoresSampling: true}
	name := func(fields model.Fields) wire.Key {
		r := Request{Prompt: make([]model.Token, 64), Sampling: model.Sampling{Seed: 1, Fields: fields}}
		NameRequest(&r, spec, true)
		return r.Names.Chunks[0]
	}
	if name("") != name(`{"min_p":0.5}`) || name(`{"adapter":"a"}`) != name(`{"adapter":"a","min_p":0.5}`) {
		t.Error("a field that state ignores keeps requests from sharing it")
	}
	if name("") == name(`{"adapter":"a"}`) || name(`{"adapter":"a"}`) == name(`{"adapter":"b"}`) {
		t.Error("two adapters share state")
	}
	spec.StateIgnoresSampling = false
	if name("") == name(`{"min_p":0.5}`) {
		t.Error("requests with other fields share state that depends on sampling")
	}
}

func TestARequestWithOtherFieldsIsNotBlamedForThisOne(t *testing.T) {
	plain := Request{Prompt: []model.Token{1}}
	other := plain
	other.Sampling.Fields = `{"min_p":0.5}`
	NameRequest(&plain, model.Spec{Stages: 1}, true)
	NameRequest(&other, model.Spec{Stages: 1}, true)
	if plain.Names.Request == other.Names.Request {
		t.Error("they have one name")
	}
}
