package member_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/member"
	"fernhollow.example/baton/directory/internal/conformance"
)

// comesFrom reports whether a request is a member's survey, or Raft's from that member.
func comesFrom(r *http.Request, cfg member.Config) bool {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	return strings.HasSuffix(r.Header.Get("X-PeerURLs"), cfg.Peers[cfg.Name]) || bytes.HasPrefix(body, []byte(`{"name":"`+cfg.Name))
}

// Each of the two resumes without the other, and both need the member in the middle.
func TestMembersResumeWithOneLinkCut(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 3, nil)
	var cut atomic.Bool
	for _, ends := range [][2]int{{0, 2}, {2, 0}} {
		one := members[ends[0]]
		one.Peers[one.Name] = inFront(t, one.PeerAddress, func(r *http.Request) bool {
			for lost := comesFrom(r, members[ends[1]]); lost && cut.Load() && r.Context().Err() == nil; {
				time.Sleep(20 * time.Millisecond)
			}
			return true
		})
	}
	running := []*member.Member{start(t, members[0]), start(t, members[1]), start(t, members[2])}
	dir := open(t, endpoints, nil)
	awaitServing(t, dir, 3)
	held := conformance.Claim(t, dir, directory.Record{Name: "a"})
	closed := make(chan error)
	for _, one := range running {
		go func() { closed <- one.Close() }()
	}
	if err := errors.Join(<-closed, <-closed, <-closed); err != nil {
		t.Fatal(err)
	}

	cut.Store(true)
	start(t, members[0])
	start(t, members[2])
	time.Sleep(700 * time.Millisecond)
	start(t, members[1])
	middle := open(t, endpoints[1:2], nil)
	conformance.Eventually(t, "the member in the middle answers", func() bool {
		record, err := middle.Lookup(t.Context(), "a")
		return err == nil && record.Epoch == held.Record().Epoch
	})
	cut.Store(false)
	awaitServing(t, dir, 3)
}
