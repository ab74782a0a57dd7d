package resume

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// packing is a gateway that gives a prompt's tokens and takes none, as an older one behind the same address would.
type packing struct {
	*fake
	packed *int
}

func (p packing) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodPost {
		return p.fake.RoundTrip(r)
	}
	body, _ := io.ReadAll(r.Body)
	if bytes.Contains(body, []byte(`"packed_prompt":"AQID"`)) {
		*p.packed++
		return &http.Response{StatusCode: http.StatusBadRequest, Body: http.NoBody}, nil
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	reply, err := p.fake.RoundTrip(r)
	if err == nil {
		reply.Body = io.NopCloser(io.MultiReader(strings.NewReader("prompt: AQ\nprompt: ID\nprompt:\n"), reply.Body))
	}
	return reply, err
}

func TestAResumeWhoseTokensAreRejectedBringsItsText(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := packing{newFake(), new(int)}
		gateway.cutsAfter = streamTokens * gateway.gap * 3 / 4
		p, err := NewPool(Config{URLs: []string{"http://gateway"}, HTTPClient: &http.Client{Transport: gateway}})
		if err != nil {
			t.Fatal(err)
		}
		defer p.Close()
		wantWhole(t, open(t, p), 1)
		if *gateway.packed == 0 {
			t.Error("the tokens were never sent")
		}
	})
}

func TestAPackedPromptIsBounded(t *testing.T) {
	p := newPackedPrompt(nil)
	for _, size := range []int{p.room, 1, 0} {
		p.add(make([]byte, size))
	}
	if p.whole || p.text != nil {
		t.Errorf("it keeps %d bytes", len(p.text))
	}
}

// byHost sends each request to the gateway that its URL names.
type byHost map[string]http.RoundTripper

func (b byHost) RoundTrip(r *http.Request) (*http.Response, error) { return b[r.URL.Host].RoundTrip(r) }

func TestAnotherGatewaysRefusalDoesNotHideThatTheTokensAreRejected(t *testing.T) {
	for code, status := range map[string]int{"starting": 503, "draining": 503, "overloaded": 429} {
		synctest.Test(t, func(t *testing.T) {
			older, other := packing{newFake(), new(int)}, newFake()
			older.cutsAfter = streamTokens * older.gap * 3 / 4
			other.beat.Ready = false
			other.refuse(status, code)
			transport := byHost{"older": older, "other": other}
			p, err := NewPool(Config{URLs: []string{"http://older", "http://other"}, HTTPClient: &http.Client{Transport: transport}})
			if err != nil {
				t.Fatal(err)
			}
			defer p.Close()
			time.Sleep(time.Second) // for their pulses
			wantWhole(t, open(t, p), 1)
		})
	}
}
