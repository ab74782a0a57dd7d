package member_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"fernhollow.example/baton/directory/etcd/member"
	"fernhollow.example/baton/internal/verify/known"
)

// The test plays a leader of the last release, which believes any answer. Its history differs from the second entry on.
func TestKnownAFollowerAcknowledgesAnotherHistory(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 2, nil)
	follower, leader := members[0], members[1]
	running := []*member.Member{start(t, follower), start(t, leader)}
	awaitServing(t, open(t, endpoints, nil), 2)
	listing, err := http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+follower.PeerAddress+"/members", nil)))
	must(0, err)
	defer listing.Body.Close()
	var seats []membership.Member
	must(0, json.NewDecoder(listing.Body).Decode(&seats))
	ids := map[string]*uint64{}
	for _, seat := range seats {
		ids[seat.Name] = new(uint64(seat.ID))
	}
	must(0, running[1].Close())

	term := new(uint64(time.Now().UnixNano()))
	answers := make(chan *raftpb.Message, 1)
	impostor := &http.Server{ReadHeaderTimeout: time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if m := new(raftpb.Message); proto.Unmarshal(body, m) == nil && m.GetType() == raftpb.MsgAppResp && m.GetTerm() == *term {
			select {
			case answers <- m:
			default:
			}
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	})}
	listener := must(new(net.ListenConfig).Listen(t.Context(), "tcp", leader.PeerAddress))
	go func() { _ = impostor.Serve(listener) }()
	defer impostor.Close()

	offer := must(proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: ids[leader.Name], To: ids[follower.Name], Term: term, Index: new(uint64(2)), LogTerm: term,
	}))
	var verdict error
	for began := time.Now(); verdict == nil && time.Since(began) < 20*time.Second; {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+follower.PeerAddress+"/raft", bytes.NewReader(offer)))
		request.Header.Set("X-Etcd-Cluster-ID", listing.Header.Get("X-Etcd-Cluster-ID"))
		request.Header.Set("X-Server-Version", version.Version)
		response, err := http.DefaultClient.Do(request)
		must(0, err)
		response.Body.Close()
		select {
		case m := <-answers:
			if !m.GetReject() {
				verdict = fmt.Errorf("it acknowledged the leader's log up to %d", m.GetIndex())
			}
		case <-time.After(100 * time.Millisecond):
		}
	}
	known.Fails(t, "old-leader-admits-lost-history", verdict)
}
