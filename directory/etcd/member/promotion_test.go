package member_test

import (
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/directory/internal/conformance"
)

// A member that crashed between the two would come back empty, while the quorum counted on it.
func TestAFolderIsMarkedBeforeItsMemberGetsAVote(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 2, nil)
	first, second := members[0], members[1]
	front := must(net.Listen("tcp", "127.0.0.1:0"))
	first.Peers[first.Name] = front.Addr().String()
	first.Peers = map[string]string{first.Name: front.Addr().String()}

	marked := make(chan error, 1)
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: first.PeerAddress})
	forward.FlushInterval = -1
	forward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/promote") && len(marked) == 0 {
			_, err := os.Stat(filepath.Join(second.DataDir, "voter.json"))
			marked <- err
		}
		forward.ServeHTTP(w, r)
	})}
	go server.Serve(front) //nolint:errcheck // it ends when closed
	t.Cleanup(func() { server.Close() })

	start(t, first)
	awaitServing(t, open(t, endpoints[:1], nil), 1)
	start(t, second)
	conformance.Eventually(t, "the member asks for its vote", func() bool { return len(marked) > 0 })
	awaitServing(t, open(t, endpoints[:1], nil), 2)
	if err := <-marked; err != nil {
		t.Error(err)
	}
}
