package openai

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
)

func TestWhatSDKsAreToldAboutRetrying(t *testing.T) {
	full := func(wait time.Duration) error { return &baton.OverloadedError{Cause: "full", RetryAfter: wait} }
	for want, answer := range map[string]*apiError{
		"429 overloaded 1 ":                 explain(full(0)),
		"429 overloaded 3 ":                 explain(full(2100 * time.Millisecond)),
		"429 overloaded 60 ":                explain(full(time.Hour)),
		"422 poisonous_request  false":      explain(fmt.Errorf("%w: as before", baton.ErrPoisonous)),
		"400 request_too_large_for_stage  ": explain(baton.ErrTooLarge),
		"409 other_model  ":                 explain(baton.ErrOtherModel),
	} {
		w := httptest.NewRecorder()
		answer.write(w)
		wantSame(t, fmt.Sprint(w.Code, " ", answer.code, " ", w.Header().Get("Retry-After"), " ", w.Header().Get("X-Should-Retry")), want)
	}
}

func TestOnlyAWholeReplyMayUseHTTP10(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front()
	send := func(members string) response {
		return f.answer(f.dial(strings.Replace(postOf(ask(members)), "HTTP/1.1", "HTTP/1.0", 1)))
	}
	send(`"stream":true`).wantError(http.StatusUpgradeRequired, "http_1_1_required")
	whole := send(`"stream":false`)
	wantSame(t, whole.ContentLength, int64(len(whole.body())))
}

func TestGzippedBodies(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front()
	zip := func(text string) string {
		var zipped bytes.Buffer
		w := gzip.NewWriter(&zipped)
		_, _ = w.Write([]byte(text))
		_ = w.Close()
		return zipped.String()
	}
	const encoding = "Content-Encoding"
	body := ask(`"n":1`)
	wantSame(t, transcript(t, f.post(zip(body), encoding, "GZip").body()), transcript(t, f.post(body).body()))
	f.post(zip(body+strings.Repeat(" ", f.bodies.limit)), encoding, "gzip").wantError(http.StatusRequestEntityTooLarge, "request_too_large")
	f.post(zip(body)[:30], encoding, "gzip").wantError(http.StatusBadRequest, "invalid_request")
	f.post(body, encoding, "br").wantError(http.StatusUnsupportedMediaType, "unsupported_encoding")
	if _, err := newFields([]byte(zip(body))); !strings.Contains(err.Error(), "Content-Encoding: gzip") {
		t.Errorf("with no header: %v", err)
	}
}

func TestTheClientHearsThatNamesAreIgnored(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front()
	named := f.post(ask(`"max_tokens":1,"messages":[{"role":"user","name":"ann","content":"Hi"}]`))
	plain := f.post(ask(`"max_tokens":1,` + chatHi))
	wantSame(t, []string{named.Header.Get("Baton-Ignored"), plain.Header.Get("Baton-Ignored")}, []string{"messages[].name", ""})
}

// failing is a tokenizer that always has an error.
type failing struct {
	model.Tokenizer
	err error
}

func (f failing) TryEncode(string) ([]model.Token, error)              { return nil, f.err }
func (f failing) TryEncodeChat([]model.Message) ([]model.Token, error) { return nil, f.err }

func TestATokenizersErrorsBlameTheRightSide(t *testing.T) {
	m := newFake(t)
	for _, body := range []string{ask(`"n":1`), ask(chatHi)} {
		answer := func(cause error) *apiError {
			_, err := parseRequest([]byte(body), isChat(body), m.Spec(), failing{m, cause})
			return explain(err)
		}
		if e := answer(errors.New("roles must alternate")); e.status != http.StatusBadRequest || !strings.Contains(e.message, "alternate") {
			t.Errorf("a refusal gave %+v", e)
		}
		if e := answer(fmt.Errorf("%w: /run/private", model.ErrEngineLost)); e.status != http.StatusServiceUnavailable || strings.Contains(e.message, "private") {
			t.Errorf("a lost tokenizer gave %+v", e)
		}
	}
}
