package proxy

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
)

// engine is a tokenizer with a line, which counts the prompts that it is given.
type engine struct {
	*fake.Model
	prompts *atomic.Int32
}

func (engine) Ready() error                                       { return nil }
func (e engine) For(context.Context, model.Asker) model.Tokenizer { return e }

func (e engine) Encode(text string) []model.Token {
	e.prompts.Add(1)
	return e.Model.Encode(text)
}

func (e engine) EncodeRequest(messages []model.ChatMessage, fields model.Fields) ([]model.Token, error) {
	e.prompts.Add(1)
	return e.Model.EncodeRequest(messages, fields)
}

func newEngineRig(t *testing.T) (*rig, *atomic.Int32) {
	prompts := new(atomic.Int32)
	return newRigWith(t, baton.DefaultKeepTurns, func(m *fake.Model) model.Tokenizer { return engine{m, prompts} }), prompts
}

func TestAResumeIsNotTokenizedAgain(t *testing.T) {
	r, prompts := newEngineRig(t)
	long := strings.Repeat("naïve ", 4000) // its tokens take several lines
	for _, form := range []string{`"prompt":%q,"max_tokens":9`, `"messages":[{"role":"user","content":%q}],"max_tokens":9`, `"input":%q,"max_output_tokens":9`} {
		body := `{"model":"fake","stream":true,` + fmt.Sprintf(form, long) + `}`
		post(t, r.gateway, body) // so that every later run finds the prompt stored
		want := r.through(body)
		sent, _ := r.lastPost()
		begins := strings.Index(string(sent), "id: ")
		for after, times := range map[int]int32{begins: 1, (begins + len(sent)) / 2: 1, begins / 2: 2} {
			prompts.Store(0)
			wantSame(t, form, r.through(body, fault{after: after}), want)
			if got := prompts.Load(); got != times {
				t.Errorf("%s, cut after %d of %d bytes: it was tokenized %d times, want %d", form, after, len(sent), got, times)
			}
		}
	}
}

func TestAnEnginesAnswersAreTheGatewaysWhereverItDies(t *testing.T) {
	r, _ := newEngineRig(t)
	r.wantSameAtEveryCut(`{"model":"fake","messages":[{"role":"user","content":"Hi"}],"max_tokens":3,"stream":true}`)
}
