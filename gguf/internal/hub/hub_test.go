package hub

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const commit = "0123456789abcdef0123456789abcdef01234567"

// mockHub has the repository org/repo, which needs the token "secret". A file holds its name, many times.
type mockHub struct {
	sent    atomic.Int64 // bytes of files
	breaks  bool         // each download after a third of the file
	damages bool
	mirrors bool // it lists only names
}

func content(name string) []byte { return bytes.Repeat([]byte(name), 30000) }

func (h *mockHub) start(t *testing.T, files ...string) Client {
	mux := http.NewServeMux()
	mux.HandleFunc("/api/models/org/repo/revision/{revision}", func(w http.ResponseWriter, _ *http.Request) {
		siblings := []any{map[string]any{"rfilename": "README.md"}}
		for _, name := range files {
			file := map[string]any{"rfilename": name}
			if !h.mirrors {
				file["lfs"] = blob{fmt.Sprintf("%x", sha256.Sum256(content(name))), int64(len(content(name)))}
			}
			siblings = append(siblings, file)
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"sha": commit, "siblings": siblings})
	})
	mux.HandleFunc("/org/repo/resolve/"+commit+"/{file...}", func(w http.ResponseWriter, r *http.Request) {
		data := content(r.PathValue("file"))
		if h.mirrors {
			w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256(data)))
		}
		if h.damages {
			data[9]++
		}
		recorder := httptest.NewRecorder()
		http.ServeContent(recorder, r, "", time.Time{}, bytes.NewReader(data))
		body := recorder.Body.Bytes()
		w.Header().Set("Content-Length", recorder.Header().Get("Content-Length"))
		w.WriteHeader(recorder.Code)
		if h.breaks {
			body = body[:min(len(body), len(data)/3)]
		}
		h.sent.Add(int64(len(body)))
		_, _ = w.Write(body)
	})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer secret" {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		mux.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return Client{Endpoint: server.URL, Token: "secret", Cache: t.TempDir(), Progress: io.Discard}
}

func wantFiles(t *testing.T, c Client, name string, want ...string) {
	t.Helper()
	paths, err := c.Fetch(t.Context(), name, "")
	if err != nil || len(paths) != len(want) {
		t.Errorf("%s gives %v, %v, want %v", name, paths, err, want)
		return
	}
	for i, path := range paths {
		if got, _ := os.ReadFile(path); !bytes.Equal(got, content(want[i])) {
			t.Errorf("%s is not %s", path, want[i])
		}
	}
}

func TestNameChoosesFilesThatAreThenKept(t *testing.T) {
	parts := []string{"Q8_0/m-Q8_0-00001-of-00002.gguf", "Q8_0/m-Q8_0-00002-of-00002.gguf"}
	c := new(mockHub).start(t, append(parts, "m-q4_k_m.gguf", "m.F16.gguf", "m.BF16.gguf", "mmproj-F16.gguf")...)
	for _, c.Offline = range []bool{false, true} {
		wantFiles(t, c, "org/repo", "m-q4_k_m.gguf")
		wantFiles(t, c, "org/repo:f16", "m.F16.gguf")
		wantFiles(t, c, "org/repo:m.BF16.gguf", "m.BF16.gguf")
		wantFiles(t, c, "org/repo:Q8_0", parts...)
	}
}

func TestMirrorThatListsOnlyNamesServes(t *testing.T) {
	wantFiles(t, (&mockHub{mirrors: true}).start(t, "m-Q4_K_M.gguf"), "org/repo", "m-Q4_K_M.gguf")
}

func TestStagesShareOneDownloadThatSurvivesBreaks(t *testing.T) {
	hub := &mockHub{breaks: true}
	c := hub.start(t, "m-Q4_K_M.gguf")
	var stages sync.WaitGroup
	for range 4 {
		stages.Go(func() { wantFiles(t, c, "org/repo", "m-Q4_K_M.gguf") })
	}
	stages.Wait()
	if sent, size := hub.sent.Load(), len(content("m-Q4_K_M.gguf")); sent != int64(size) {
		t.Errorf("%d bytes were sent for a file of %d", sent, size)
	}
}

func TestFailuresNameTheirCause(t *testing.T) {
	stranger := new(mockHub).start(t)
	stranger.Token = ""
	for want, c := range map[string]Client{
		"HF_TOKEN":         stranger,
		"no GGUF file":     new(mockHub).start(t, "model.safetensors", "../m-Q4_K_M.gguf"),
		"these: m-Q8_0":    new(mockHub).start(t, "m-Q8_0.gguf"),
		"several":          new(mockHub).start(t, "a-Q4_K_M.gguf", "b-Q4_K_M.gguf"),
		"lacks m-Q4_K_M-0": new(mockHub).start(t, "m-Q4_K_M-00001-of-00002.gguf"),
		"damaged":          (&mockHub{damages: true}).start(t, "m-Q4_K_M.gguf"),
	} {
		for range 2 { // the first must leave nothing that passes for the model
			if _, err := c.Fetch(t.Context(), "org/repo", ""); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("the error is %v, want one with %q", err, want)
			}
		}
	}
}
