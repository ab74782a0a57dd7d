package dashboard

import (
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/member"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/roster"
)

func TestMembersAreBlamedThroughALostQuorum(t *testing.T) {
	if got := membersAtFault([]etcd.MemberStatus{{Answers: true}, {}, {}}); len(got) != 2 || got[0].Answers {
		t.Errorf("got %+v", got)
	}
	if got := membersAtFault(make([]etcd.MemberStatus, 3)); len(got) > 0 {
		t.Errorf("a gateway that reaches none blames %+v", got)
	}
}

func TestAStageThatBecameAGuestIsNeitherLostNorMissing(t *testing.T) {
	former := directory.Record{Name: "m/r0/s0", Epoch: directory.Epoch{Number: 7}, Instance: 1, Address: "a:1", Meta: roster.Info{Role: roster.Stage}.Encode()}
	guest := former
	guest.Name, guest.Epoch = "m/r0/s0/guest-01", directory.Epoch{}
	restarted := guest
	restarted.Instance++
	if !servesOn(former, []directory.Record{guest}) || servesOn(former, []directory.Record{former, restarted}) {
		t.Error("only the same process serves on, and only under a new name")
	}
	s := state{Cluster: status.Of(nil, []directory.Entry{{Record: former}})}
	if s.addGuests([]directory.Record{guest}); len(s.Cluster.Endpoints) != 1 || s.Cluster.Endpoints[0].Name != guest.Name {
		t.Errorf("the page has %+v", s.Cluster.Endpoints)
	}
}

func TestAMembersRestartIsOneIncidentHoweverQuick(t *testing.T) {
	sound := etcd.MemberStatus{Name: "directory/0", Serving: true}
	before, after := etcd.MemberStatus{Name: "directory/1", Serving: true, Started: time.Unix(1, 0)}, etcd.MemberStatus{Name: "directory/1", Serving: true, Started: time.Unix(2, 0)}
	down := etcd.MemberStatus{Name: "directory/1", Problem: "connection refused"}
	for _, c := range []struct {
		looks []etcd.MemberStatus
		want  string
	}{
		{[]etcd.MemberStatus{before, down, before}, ""},
		{[]etcd.MemberStatus{before, after, after}, "it restarted"},
		{[]etcd.MemberStatus{before, down, after}, "it restarted"},
		{[]etcd.MemberStatus{before, down, down, after}, "connection refused"},
	} {
		d, last, got := New(), memberLook{}, ""
		for _, look := range c.looks {
			last = d.judgeMembers([]etcd.MemberStatus{sound, look}, last, time.Now())
		}
		d.recorder.Publish("gateway/0", time.Now())
		for _, incident := range d.chronicle.Incidents() {
			got += incident.Why
		}
		if got != c.want {
			t.Errorf("after %+v, the incidents say %q, want %q", c.looks, got, c.want)
		}
	}
}

func TestTheTopLineAdvisesNoResetOfAMemberThatStartsFirst(t *testing.T) {
	peers := map[string]string{}
	for i := range 3 {
		port, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		peers[fmt.Sprint("directory/", i)] = port.Addr().String()
		must(t, port.Close())
	}
	first, err := member.Start(t.Context(), member.Config{
		Name: "directory/0", DataDir: t.TempDir(), Peers: peers, ClientAddress: "127.0.0.1:0", PeerAddress: peers["directory/0"], Logger: slog.New(slog.DiscardHandler),
	})
	must(t, err)
	defer first.Close()
	problem := ""
	for giveUp := time.Now().Add(time.Minute); !strings.Contains(problem, "member reset"); time.Sleep(10 * time.Millisecond) {
		if problem = fmt.Sprint(first.Ready()); time.Now().After(giveUp) {
			t.Fatalf("the member says %q", problem)
		}
	}
	s := state{Cluster: status.Of([]etcd.MemberStatus{{Name: "directory/0", Problem: problem}}, nil)}
	if line := strings.Join(judge(s, nil).Reasons, "; "); !strings.Contains(line, "directory/0") || strings.Contains(line, "reset") {
		t.Errorf("the top line says %q", line)
	}
}
