package proxy

import (
	"net/http"
	"strings"
	"testing"
)

func TestTheTokensOfALongPromptComeWhole(t *testing.T) {
	r := newRig(t)
	body := `{"return_token_strs":true,"prompt":"` + strings.Repeat("a", 120_000) + `"}`
	want, got := do(t, http.MethodPost, r.gateway+"/tokenize", body), do(t, http.MethodPost, r.proxy+"/tokenize", body)
	if len(want.body) <= 1<<20 {
		t.Fatalf("the gateway's answer is too short to test anything: %.200s", want.body)
	}
	if got.status != http.StatusOK || got.body != want.body {
		t.Errorf("status %d with %d of %d bytes: %.200s", got.status, len(got.body), len(want.body), got.body)
	}
}
