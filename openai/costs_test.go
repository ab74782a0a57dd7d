package openai

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
)

func TestTheSizeOfFieldsIsCheckedBeforeTheirShape(t *testing.T) {
	m := newFake(t)
	body := ask(hello + `,"logit_bias":[` + strings.Repeat("5e-324,", model.MaxFieldsBytes/7) + `1]`)
	if _, err := parseRequest([]byte(body), true, m.Spec(), m); err == nil || !strings.Contains(err.Error(), "logit_bias is too long") {
		t.Errorf("got %v", err)
	}
	mustParse(t, ask(hello+`,"chat_template_kwargs":{"a":`+strings.Repeat(" ", model.MaxFieldsBytes)+`1}`))
}

func TestAModelGetsTheNumbersOfASchemaAsTheyWereSpelt(t *testing.T) {
	r := mustParse(t, ask(hello+`,"min_p":0.50,"logit_bias":{"7":1.0},"chat_template_kwargs":{"a":1.0,"b":1e2}`))
	wantSame(t, string(r.Sampling.Fields), `{"chat_template_kwargs":{"a":1.0,"b":1e2},"logit_bias":{"7":1},"min_p":0.5}`)
}

func TestOneKeyCannotTakeEveryTurnAtParsing(t *testing.T) {
	access := newAccess([]string{"greedy", "modest"}, nil)
	account := func(key string) *account { return (*access.accounts.Load())[Key{Secret: key}.digest()] }
	full, cancel := context.WithCancel(t.Context())
	cancel()
	for _, l := range []lane{largeBodies, smallFields} {
		turns := newParsing()
		if _, err := turns.await(t.Context(), account("greedy"), l); err != nil {
			t.Fatal(err)
		}
		if account("greedy").parsing[l].TryAcquire(1) {
			t.Error("a key has a second turn")
		}
		if _, err := turns.await(full, account("greedy"), l); !errors.Is(err, context.Canceled) {
			t.Errorf("a request whose client has left gets %v", err)
		}
		if _, err := turns.await(t.Context(), account("modest"), l); err != nil {
			t.Error(err)
		}
	}
}

// padded has no text for its last token.
type padded struct{ *fake.Model }

func (p padded) AppendText(dst []byte, token model.Token) []byte {
	if int(token) == p.Spec().Vocabulary-1 {
		panic("no such token")
	}
	return p.Model.AppendText(dst, token)
}

func TestATokenizersPanicFailsOnlyItsRequest(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	c.tokenizer = padded{newFake(t)}
	f := c.front()
	bias := fmt.Sprintf(`"logit_bias":{"%d":100}`, c.model.Spec().Vocabulary-1)
	release := c.holdAt(0)
	stream := f.post(ask(bias + `,"stream":true`))
	release()
	if text, _ := io.ReadAll(stream.Body); !strings.Contains(string(text), `"generation_failed"`) {
		t.Errorf("the stream has %s", text)
	}
	f.post(ask(bias)).wantError(http.StatusInternalServerError, "generation_failed")
	f.post(ask(everything)).body()
}

// Every stage would read them too.
func TestBiasesThatAreSlowToReadAreRefused(t *testing.T) {
	m := newFake(t)
	wantBlame(t, ask(`"logit_bias":{"7":5e-324}`), m.Spec(), m, "logit_bias", "exponent")
	mustParse(t, ask(`"logit_bias":{"7":-1.5e-05,"8":100}`))
}
