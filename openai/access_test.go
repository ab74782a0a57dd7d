package openai

import (
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernhollow.example/baton/model/fake"
)

func TestLoadAPIKeys(t *testing.T) {
	load := func(text string) ([]string, error) {
		path := filepath.Join(t.TempDir(), "keys")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return LoadAPIKeys(path)
	}
	for _, text := range []string{
		"a41be6307c9d52f8\n5f1c09e2d7b83a46=", "# team\ra41be6307c9d52f8\r5f1c09e2d7b83a46=\r", "# team\n\n a41be6307c9d52f8 \r\n\t5f1c09e2d7b83a46=\r\n", "\ufeffa41be6307c9d52f8\n5f1c09e2d7b83a46=\n",
		"\xff\xfe" + strings.Join(strings.Split("a41be6307c9d52f8\r\n5f1c09e2d7b83a46=", ""), "\x00") + "\x00",
	} {
		keys, err := load(text)
		wantSame(t, []any{keys, err}, []any{[]string{"a41be6307c9d52f8", "5f1c09e2d7b83a46="}, nil})
	}
	for text, want := range map[string]string{
		"": "has no key", "# none\n": "has no key", "a\n\"secret\"": "line 2", "KEY=secret": "line 1", "a,secret": "line 1",
		"# mine\nsecret": "line 2 lacks the form",
	} {
		if _, err := load(text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q: got %v, want %q and no key", text, err, want)
		}
	}
}

func withOperator(s *Server) {
	s.operator = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.URL.Path) })
}

func TestAPIKeys(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front(withKeys("alice", "bob", ""), withOperator)
	for _, header := range []string{"", "Bearer", "Bearer ", "Bearer alic", "Basic alice", "alice"} {
		f.get("/v1/models", "Authorization", header).wantError(http.StatusUnauthorized, "invalid_api_key")
		f.post(ask(`"n":1`), "Authorization", header).wantError(http.StatusUnauthorized, "invalid_api_key")
	}
	f.answer(f.dial(postHeader(100))).wantError(http.StatusUnauthorized, "invalid_api_key") // with no wait for the body
	f.post(ask(`"n":1`), "Authorization", "bearer bob", "Host", "chat.example").body()
	f.get("/ready").body()
	wantSame(t, f.get("/metrics").body(), "/metrics")
}

func TestOtherWebPagesCannotUseAKeylessGateway(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front(withOperator)
	body := ask(`"n":1`)
	f.post(body, "Sec-Fetch-Site", "cross-site").wantError(http.StatusForbidden, "forbidden_origin")
	f.post(body, "Origin", "http://localhost:1").wantError(http.StatusForbidden, "forbidden_origin")
	f.post(body, "Sec-Fetch-Site", "same-origin", "Host", "rebound.example:80").wantError(http.StatusForbidden, "forbidden_host")
	f.get("/metrics", "Host", "rebound.example").wantError(http.StatusForbidden, "forbidden_host")
	for _, host := range []string{"localhost:8080", "LOCALHOST", "[::1]:8080", "127.0.0.1"} {
		f.post(body, "Host", host, "Origin", "http://"+host).body()
	}
}

// exposed claims to listen on every interface.
type exposed struct{ net.Listener }

func (exposed) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero, Port: 8080} }

func TestNoKeysMeansLoopbackOnly(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	if err := newCluster(t).front().Serve(exposed{listener}); err == nil || !strings.Contains(err.Error(), "without API keys") {
		t.Errorf("got %v, want a refusal", err)
	}
}

func TestPathsAndMethods(t *testing.T) {
	t.Parallel()
	f := newCluster(t).front()
	card := strings.TrimSpace(f.get("/v1/models/fake").body())
	if !strings.HasPrefix(card, `{"id":"fake","object":"model",`) {
		t.Errorf("got model %s", card)
	}
	wantSame(t, f.get("/v1/models").body(), `{"object":"list","data":[`+card+"]}\n")
	f.get("/v1/models/other").wantError(http.StatusNotFound, "model_not_found")
	f.get("/v1/embeddings").wantError(http.StatusNotFound, "unknown_url")
	f.get("/metrics").wantError(http.StatusNotFound, "unknown_url")
	f.get("/v1/completions").wantError(http.StatusMethodNotAllowed, "method_not_allowed")
}

func TestOnlyTheSameKeyAndSaltShareAStoredPrompt(t *testing.T) {
	t.Parallel()
	// A stage keeps only turns that cost more to compute than to move.
	m, err := fake.New(fake.Config{Stages: 2, Work: 100, StateBytes: 32, ActivationBytes: 32})
	if err != nil {
		t.Fatal(err)
	}
	c := newCluster(t)
	c.model, c.tokenizer = m, m
	f := c.start(1).front(withKeys("alice", "bob"))
	reuses := func(key string, salt any) bool {
		body := askf(`"prompt":%v,"seed":1,"max_tokens":1,"cache_salt":%v`, strings.Repeat("a long prompt ", 200), salt)
		return !strings.Contains(f.post(body, "Authorization", "Bearer "+key).body(), `"cached_tokens":0`)
	}
	await(t, "the same salt to reuse the prompt", func() bool { return reuses("alice", "one") })
	wantSame(t, []bool{reuses("alice", "two"), reuses("alice", nil), reuses("bob", "one")}, []bool{false, false, false})
}
