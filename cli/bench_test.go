package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"fernhollow.example/baton/model"
)

func TestBenchExitsWithFailureWhenStreamsEndInErrors(t *testing.T) {
	m, err := parse(t, "bench", "--work=1").Bench.load()
	if err != nil {
		t.Fatal(err)
	}
	// This gateway gives one right token, which is all that the trial request asks for.
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			http.NotFound(w, r)
			return
		}
		var body struct {
			Prompt    []model.Token
			MaxTokens int `json:"max_tokens"`
		}
		_ = json.NewDecoder(r.Body).Decode(&body) // Run rejects an empty prompt
		token, err := model.Run(m, body.Prompt, 1, model.Sampling{})
		if err != nil {
			t.Error(err)
		}
		ending := `{"error":{"code":"stalled","message":"no progress"}}`
		if body.MaxTokens == 1 {
			ending = "[DONE]"
		}
		fmt.Fprintf(w, "data: {\"choices\":[{\"token_ids\":%v}]}\n\ndata: %s\n\n", token, ending)
	}))
	defer gateway.Close()

	code, stdout, stderr := runLine(t, "bench --work=1 --rate=20 --ramp=0s --duration=1s --prompt=5 --output=5 "+gateway.URL)
	if code != exitFailure || !strings.Contains(stdout, "0 completed") || !strings.Contains(stderr, "no progress") {
		t.Errorf("exit code %d, %q and %q", code, stdout, stderr)
	}
}
