package choices_test

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"fernhollow.example/baton/internal/http/choices"
)

// ask has three choices, of which the first gets the given reply. The others end only when they are cancelled.
func ask(t *testing.T, stream string, first *http.Response, hold func(int) error) (status int, body string, cut bool) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		send := func(choice *http.Request) (*http.Response, error) {
			if body, _ := io.ReadAll(choice.Body); strings.Contains(string(body), `"seed":0`) {
				return first, nil
			}
			silence, end := io.Pipe()
			go func() {
				<-choice.Context().Done()
				end.CloseWithError(choice.Context().Err())
			}()
			return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: silence}, nil
		}
		request := choices.Of(map[string]json.RawMessage{"n": []byte("3"), "seed": []byte("0"), "stream": []byte(stream)}, r.Header)
		if err := (choices.Server{Send: send, Hold: hold}).Serve(w, r, request); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	}))
	defer server.Close()
	reply, err := http.Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	return reply.StatusCode, string(text), err != nil
}

func TestOneChoicesFailureIsTheAnswerAndEndsTheOthers(t *testing.T) {
	const failure = "data: {\"error\":{}}\n\n"
	for _, c := range []struct {
		stream       string
		status       int
		body         string
		room         int
		wantStatus   int
		want         string
		wantsCutBody bool
	}{
		{"true", 429, "busy", 1000, 429, "busy", false},
		{"false", 422, "bad", 1000, 422, "bad", false},
		{"true", 200, failure, 1000, 200, failure, true},
		{"true", 200, "", 1000, 200, "", true},
		{"false", 200, strings.Repeat("x", 2000), 1000, 500, "no room\n", false},
	} {
		hold := func(bytes int) error {
			if c.room -= bytes; c.room < 0 {
				return errors.New("no room")
			}
			return nil
		}
		first := &http.Response{StatusCode: c.status, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(c.body))}
		if status, body, cut := ask(t, c.stream, first, hold); status != c.wantStatus || body != c.want || cut != c.wantsCutBody {
			t.Errorf("%+.60v gave %d, %q, cut %t", c, status, body, cut)
		}
	}
}
