package dashboard

import (
	"testing"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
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
