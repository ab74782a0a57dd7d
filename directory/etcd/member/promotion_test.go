package member_test

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/directory/etcd/member"
	"fernhollow.example/baton/directory/internal/conformance"
)

// inFront returns an address that passes to a peer port the requests that a function lets through.
func inFront(t *testing.T, address string, passes func(*http.Request) bool) string {
	t.Helper()
	front := must(net.Listen("tcp", "127.0.0.1:0"))
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	forward.FlushInterval = -1
	forward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if passes(r) {
			forward.ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusBadGateway)
		}
	})}
	go server.Serve(front) //nolint:errcheck // it ends when closed
	t.Cleanup(func() { server.Close() })
	return front.Addr().String()
}

// A member that crashed between the two would come back empty, while the quorum counted on it.
func TestAFolderIsMarkedBeforeItsMemberGetsAVote(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 2, nil)
	first, second := members[0], members[1]
	marked := make(chan error, 1)
	first.Peers[first.Name] = inFront(t, first.PeerAddress, func(r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/promote") && len(marked) == 0 {
			_, err := os.Stat(filepath.Join(second.DataDir, "voter.json"))
			marked <- err
		}
		return true
	})
	first.Peers = map[string]string{first.Name: first.Peers[first.Name]}

	start(t, first)
	awaitServing(t, open(t, endpoints[:1], nil), 1)
	start(t, second)
	conformance.Eventually(t, "the member asks for its vote", func() bool { return len(marked) > 0 })
	awaitServing(t, open(t, endpoints[:1], nil), 2)
	if err := <-marked; err != nil {
		t.Error(err)
	}
}

// Raft can elect nobody then, though two of three members have a voter's folder.
func TestALeaderThatIsLostBeforeAPromotionStrandsNobody(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 3, nil)
	var withholding atomic.Bool
	for _, one := range members {
		one.Peers[one.Name] = inFront(t, one.PeerAddress, func(r *http.Request) bool {
			return !withholding.Load() || !strings.HasSuffix(r.URL.Path, "/promote")
		})
	}
	leader, dir := start(t, members[0]), open(t, endpoints, nil)
	left := []*member.Member{start(t, members[1])}
	awaitServing(t, dir, 2)
	withholding.Store(true)
	left = append(left, start(t, members[2]))
	conformance.Eventually(t, "the member asks for its vote", func() bool {
		_, err := os.Stat(filepath.Join(members[2].DataDir, "voter.json"))
		return err == nil
	})
	if err := errors.Join(leader.Close(), os.RemoveAll(members[0].DataDir)); err != nil {
		t.Fatal(err)
	}
	withholding.Store(false)
	start(t, members[0])
	for _, one := range left {
		conformance.Eventually(t, "it names the command", func() bool { return strings.Contains(fmt.Sprint(one.Ready()), "baton member reset") })
	}
	for _, one := range members[1:] {
		must(0, member.Reset.Give(one.DataDir))
	}
	awaitServing(t, dir, 3)
}
