package external_test

import (
	"bytes"
	"context"
	"errors"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/external"
	"fernhollow.example/baton/model/modeltest"
	"fernhollow.example/baton/model/tiny"
)

const stages = 2

func open(tb testing.TB, engine string) *external.Model {
	tb.Helper()
	m, err := external.Open(tb.Context(), external.Config{Engine: engine, Stages: stages})
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { m.Close() })
	return m
}

// replacing answers every request of one kind with the same bytes. With nil, it hangs up.
func replacing(kind byte, replacement []byte) func(byte, []byte, []byte) []byte {
	return func(request byte, _, reply []byte) []byte {
		if request == kind {
			return replacement
		}
		return reply
	}
}

// firstSteps returns a batch for the first stage, with one new generation for each token.
func firstSteps(m model.Model, engine model.Engine, tokens ...model.Token) []model.Step {
	var batch []model.Step
	for _, token := range tokens {
		out := make([]byte, m.Spec().ActivationBytes)
		batch = append(batch, model.Step{State: engine.NewState(model.Sampling{}), Count: 1, In: u32(token), Out: out})
	}
	return batch
}

func TestConformance(t *testing.T) { modeltest.Run(t, open(t, ownCommand())) }

func TestIsTheSameModelAsInProcess(t *testing.T) {
	near, far := must(tiny.New(stages)), open(t, ownCommand())
	if !reflect.DeepEqual(far.Spec(), near.Spec()) {
		t.Errorf("the spec is %+v, want %+v", far.Spec(), near.Spec())
	}
	chat := []model.Message{{Role: "user", Content: "Grüße, <世界>\x00"}}
	prompt := near.EncodeChat(chat)
	if got := far.EncodeChat(chat); !slices.Equal(got, prompt) {
		t.Errorf("the chat is %v, want %v", got, prompt)
	}
	for token := range model.Token(near.Spec().Vocabulary + 1) {
		if got, want := far.AppendText(nil, token), near.AppendText(nil, token); !bytes.Equal(got, want) {
			t.Errorf("token %d is %q, want %q", token, got, want)
		}
	}
	var generations sync.WaitGroup
	for seed := range uint64(4) {
		generations.Go(func() {
			sampling := model.Sampling{Temperature: 0.9, TopP: 0.8, TopK: 30, Seed: 1<<63 + seed}
			got, err := model.Run(far, prompt, 30, sampling)
			if want := must(model.Run(near, prompt, 30, sampling)); err != nil || !slices.Equal(got, want) {
				t.Errorf("got %v, %v, want %v", got, err, want)
			}
		})
	}
	generations.Wait()
}

func TestClaimsCrossTheSocket(t *testing.T) {
	m := open(t, listen(t, func(request byte, _, reply []byte) []byte {
		if request == 'D' {
			return frame('d', []byte(`{"inexact": true,`), reply[6:])
		}
		return reply
	}))
	engine := must(m.Load(0))
	if limits := engine.(model.Limited).Limits(); !m.Spec().Inexact || limits != (model.Limits{Steps: 5, Positions: 100}) {
		t.Errorf("inexact is %v, and the limits are %+v", m.Spec().Inexact, limits)
	}
	err := engine.Run(firstSteps(m, engine, 1, 2, 999))
	if blame, ok := errors.AsType[*model.StepError](err); !ok || blame.Index != 2 || !strings.HasPrefix(blame.Err.Error(), "token 999") {
		t.Errorf("got %v, want step 2 blamed for token 999", err)
	}
}

func TestABadStartIsNamed(t *testing.T) {
	for want, tamper := range map[string]func(byte, []byte, []byte) []byte{
		"no weights":               replacing('D', frame('e', []byte("no weights"))),
		`unknown field "in_exact"`: replacing('D', frame('d', []byte(`{"in_exact": true}`))),
		"has no name":              replacing('D', frame('d', []byte(`{}`))),
		`sent "Loadi"`:             replacing('D', []byte("Loading weights\n")),
		"closed its socket":        replacing('D', nil),
		"has 1 tokens and 5 more":  replacing('V', frame('d', u32(0, 2), []byte("a"))),
	} {
		_, err := external.Open(t.Context(), external.Config{Engine: listen(t, tamper), Stages: stages})
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAFailedCallIsNamed(t *testing.T) {
	outputs := make([]byte, must(tiny.New(stages)).Spec().ActivationBytes)
	for _, c := range []struct {
		request byte
		reply   []byte
		want    string
		lost    bool
	}{
		{'R', frame('e', []byte("out of memory")), "out of memory", false},
		{'N', frame('e', []byte("no slot")), "no slot", false},
		{'R', frame('l', []byte("device gone")), "device gone", true},
		{'R', nil, "closed its socket", true},
		{'R', frame('d', outputs[1:]), "has 127 bytes, want 128", true},
		{'R', frame('s', outputs, u32(1)), "blames no step", true},
		{'R', frame('s', u32(0)), "blames no step", true},
		{'N', frame('s'), "is a step error", true},
		{'R', append([]byte{'d'}, u32(1<<30+1)...), "starts no reply", true},
	} {
		m := open(t, listen(t, replacing(c.request, c.reply)))
		engine := must(m.Load(0))
		err := engine.Run(firstSteps(m, engine, 1))
		if err == nil || !strings.Contains(err.Error(), c.want) || errors.Is(err, model.ErrEngineLost) != c.lost {
			t.Errorf("got %v, want %q, lost: %v", err, c.want, c.lost)
		}
		if ended := engine.(model.Watched).Lifetime().Err() != nil; ended != c.lost {
			t.Errorf("after %q, the end of the engine's lifetime is %v", c.want, ended)
		}
	}
}

func TestAReplyToNoRequestLosesTheEngine(t *testing.T) {
	m := open(t, listen(t, replacing('L', slices.Concat(frame('d', u32(0, 0)), frame('d')))))
	lifetime := must(m.Load(0)).(model.Watched).Lifetime()
	<-lifetime.Done()
	if err := context.Cause(lifetime); !strings.Contains(err.Error(), "to no request") {
		t.Errorf("got %v", err)
	}
}

// If it returned, the bytes that it left would become a standby copy, and later wrong tokens.
func TestAFailedExportPanics(t *testing.T) {
	for lost, reply := range map[bool][]byte{false: frame('e', []byte("busy")), true: frame('d', []byte("short"))} {
		m := open(t, listen(t, replacing('E', reply)))
		engine := must(m.Load(0))
		batch := firstSteps(m, engine, 1)
		must(0, engine.Run(batch))
		func() {
			defer func() {
				if err, ok := recover().(error); !ok || errors.Is(err, model.ErrEngineLost) != lost {
					t.Errorf("the panic is %v, want an error, lost: %v", err, lost)
				}
			}()
			batch[0].State.Export(make([]byte, m.Spec().StateBytes), 0, 1)
		}()
	}
}

// A stage has one thread, and its heartbeats need it during a call.
func TestOtherGoroutinesRunDuringACall(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var ranDuringCall atomic.Bool
	m := open(t, listen(t, func(request byte, _, reply []byte) []byte {
		ranDuringCall.Store(request == 'R')
		return reply
	}))
	engine := must(m.Load(0))
	if err := engine.Run(firstSteps(m, engine, 1)); err != nil || !ranDuringCall.Load() {
		t.Errorf("the peer shares the one thread, and the call gave %v", err)
	}
}

func TestATokenizersRefusalIsNoLoss(t *testing.T) {
	m := open(t, listen(t, replacing('M', frame('e', []byte("roles must alternate")))))
	if _, err := model.EncodeChat(m, nil); err == nil || err.Error() != "roles must alternate" {
		t.Errorf("got %v", err)
	}
	m = open(t, listen(t, replacing('T', frame('d', u32(257)))))
	if _, err := model.Encode(m, "a"); err == nil || errors.Is(err, model.ErrEngineLost) || !strings.Contains(err.Error(), "token 257") {
		t.Errorf("a token outside the vocabulary gave %v", err)
	}
}

func TestATokenizerThatReturnsAsAnotherModelIsRefused(t *testing.T) {
	var upgraded atomic.Bool
	m := open(t, listen(t, func(request byte, _, reply []byte) []byte {
		if request == 'T' && !upgraded.Swap(true) {
			return nil
		}
		if upgraded.Load() {
			return bytes.Replace(reply, []byte("tiny"), []byte("huge"), 1)
		}
		return reply
	}))
	if _, err := model.Encode(m, "a"); !errors.Is(err, model.ErrEngineLost) || !strings.Contains(err.Error(), "another model") {
		t.Errorf("got %v", err)
	}
}
