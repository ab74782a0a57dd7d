package operator

import (
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernhollow.example/baton/key"
)

const token = "0123456789abcdefghijklmn"

func get(config Config, url, authorization string) *httptest.ResponseRecorder {
	served := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "served") })
	config.Metrics, config.Page, config.PageData = served, served, served
	request, reply := httptest.NewRequest(http.MethodGet, url, nil), httptest.NewRecorder()
	request.RemoteAddr = "127.0.0.1:5000" // as every client is behind a proxy
	request.Header.Set("Authorization", authorization)
	Handler(config).ServeHTTP(reply, request)
	return reply
}

func TestOnlyTheTokenOpensOperatorPaths(t *testing.T) {
	basic := func(pair string) string { return "Basic " + base64.StdEncoding.EncodeToString([]byte(pair)) }
	for _, path := range []string{"/metrics", "/live/state", "/debug/pprof/", "/debug/pprof/heap", "/debug/pprof/symbol"} {
		for authorization, want := range map[string]int{
			"Bearer " + token: 200, "bearer " + token: 200, basic("anyone:" + token): 200,
			"": 401, "Bearer ": 401, "Bearer an-api-key": 401, "Bearer " + token[1:]: 401, token: 401, basic(token + ":"): 401,
		} {
			reply := get(Config{Token: token}, "http://127.0.0.1"+path+"?token="+token, authorization)
			if reply.Code != want || strings.Contains(reply.Header().Get("WWW-Authenticate"), "Basic") {
				t.Errorf("%s with %q: got %d and %v, want %d", path, authorization, reply.Code, reply.Header(), want)
			}
			if reply := get(Config{}, "http://127.0.0.1"+path, authorization); reply.Code != http.StatusForbidden {
				t.Errorf("%s with %q and no token configured: got %d", path, authorization, reply.Code)
			}
		}
	}
}

func TestOpenMetricsOpenNothingElse(t *testing.T) {
	for url, want := range map[string]int{
		"http://127.0.0.1:8080/metrics": 200, "http://localhost/metrics": 200, "http://[::1]:1/metrics": 200, "http://127.0.0.1/": 200,
		"http://rebound.example/metrics": 401, "http://127.0.0.1/live/state": 401, "http://127.0.0.1/debug/pprof/profile": 401,
	} {
		reply := get(Config{Token: token, OpenMetrics: true}, url, "")
		if reply.Code != want || !strings.Contains(reply.Header().Get("Content-Security-Policy"), "frame-ancestors 'none'") {
			t.Errorf("%s: got %d and %v, want %d", url, reply.Code, reply.Header(), want)
		}
	}
}

func TestTokenFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "token")
	ensure := func() Token {
		if err := EnsureToken(path); err != nil {
			t.Fatal(err)
		}
		made, err := LoadToken(path)
		if err != nil {
			t.Fatal(err)
		}
		return made
	}
	if first, second := ensure(), ensure(); first != second {
		t.Error("the token changed")
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("others can read the token: %v, %v", info, err)
	}
	for text, want := range map[string]Token{"\ufeff" + token + "\r\n": token, "": "", "short": "", token + " " + token: "", `"` + token + `"`: ""} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := LoadToken(path); got != want || (err == nil) != (want != "") || err != nil && strings.Contains(err.Error(), token) {
			t.Errorf("%q: got %q, %v", text, got, err)
		}
	}
}

func TestEachKeyHasItsOwnToken(t *testing.T) {
	if a, b := DeriveToken(key.Generate()), DeriveToken(key.Generate()); a == b || !wellFormed.MatchString(string(a)) {
		t.Errorf("got %q and %q", a, b)
	}
}

func TestAnEmptyTokenFileIsFilled(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	if err := errors.Join(os.WriteFile(path, nil, 0o600), EnsureToken(path)); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadToken(path); err != nil {
		t.Error(err)
	}
}
