package member_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"fernhollow.example/baton/directory/etcd/member"
	"fernhollow.example/baton/directory/internal/conformance"
)

// The test plays a leader of the last release, which believes any answer. Its history differs from the second entry on.
func TestAFollowerAcknowledgesNoOtherHistory(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 3, nil)
	follower, leader := members[0], members[1]
	running := []*member.Member{start(t, follower), start(t, leader), start(t, members[2])}
	awaitServing(t, open(t, endpoints, nil), 3)
	listing, err := http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+follower.PeerAddress+"/members", nil)))
	must(0, err)
	defer listing.Body.Close()
	var seats []membership.Member
	must(0, json.NewDecoder(listing.Body).Decode(&seats))
	ids := map[string]*uint64{}
	for _, seat := range seats {
		ids[seat.Name] = new(uint64(seat.ID))
	}
	must(0, errors.Join(running[1].Close(), running[2].Close()))

	term, cluster := new(uint64(time.Now().UnixNano())), listing.Header.Get("X-Etcd-Cluster-ID")
	var committed atomic.Bool
	var acknowledged, doubts atomic.Uint64
	mux := http.NewServeMux()
	mux.HandleFunc("/raft", func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if m := new(raftpb.Message); proto.Unmarshal(body, m) == nil && m.GetType() == raftpb.MsgAppResp && m.GetTerm() == *term && !m.GetReject() {
			acknowledged.Store(m.GetIndex())
		}
	})
	mux.HandleFunc("/baton/v1/standing", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"name": %q, "cluster": %d, "voter": true, "running": true, "leading": true, "voters": %s}`,
			leader.Name, must(strconv.ParseUint(cluster, 16, 64)), must(json.Marshal(leader.Peers)))
	})
	mux.HandleFunc("/baton/v1/quorum", func(w http.ResponseWriter, _ *http.Request) {
		if !committed.Load() {
			doubts.Add(1)
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, "{}")
	})
	mux.HandleFunc("/members", func(w http.ResponseWriter, _ *http.Request) { must(0, json.NewEncoder(w).Encode(seats)) })
	impostor := &http.Server{ReadHeaderTimeout: time.Second, Handler: mux}
	listener := must(new(net.ListenConfig).Listen(t.Context(), "tcp", leader.PeerAddress))
	go func() { _ = impostor.Serve(listener) }()
	defer impostor.Close()

	offer := must(proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: ids[leader.Name], To: ids[follower.Name], Term: term, Index: new(uint64(2)), LogTerm: term,
	}))
	keepsData := func() bool {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+follower.PeerAddress+"/raft", bytes.NewReader(offer)))
		request.Header.Set("X-Etcd-Cluster-ID", cluster)
		request.Header.Set("X-Server-Version", version.Version)
		response, err := http.DefaultClient.Do(request)
		must(0, err)
		response.Body.Close()
		if index := acknowledged.Load(); index != 0 {
			t.Fatalf("it acknowledged the leader's log up to %d", index)
		}
		_, err = os.Stat(filepath.Join(follower.DataDir, "voter.json"))
		return err == nil
	}
	conformance.Eventually(t, "it asks the leader to show a quorum", func() bool {
		if !keepsData() {
			t.Fatal("it gave up its data for a history that is not committed")
		}
		return doubts.Load() > 3
	})
	committed.Store(true)
	conformance.Eventually(t, "it gives up its data", func() bool { return !keepsData() })
}
