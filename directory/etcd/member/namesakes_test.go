package member_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/directory/etcd/member"
)

// loseSeat has a folder say that its member, while at an address, heard another process in its seat.
func loseSeat(cfg member.Config, at string) {
	note := fmt.Appendf(nil, `{"at": %q, "to": %q}`, at, must(testbed.FreeAddress()))
	must(0, os.WriteFile(filepath.Join(cfg.DataDir, "lost-seat.json"), note, 0o600))
}

// A frozen peer holds up its first survey. An answer in that time would pass for a voter that has lost its disk.
func TestAMemberThatHasLostItsSeatAnswersNoSurveyFromItsStart(t *testing.T) {
	t.Parallel()
	members, _ := configs(t, 2, nil)
	frozen := must(new(net.ListenConfig).Listen(t.Context(), "tcp", members[1].PeerAddress))
	defer frozen.Close()
	loseSeat(members[0], members[0].PeerAddress)
	start(t, members[0])
	url, hello := "http://"+members[0].PeerAddress+"/baton/v1/standing", fmt.Sprintf(`{"name": %q}`, members[1].Name)
	response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodPut, url, strings.NewReader(hello))))
	must(0, err)
	defer response.Body.Close()
	if said := string(must(io.ReadAll(response.Body))); !strings.Contains(said, "another process has this member's seat") {
		t.Errorf("it answered %s", said)
	}
}

func TestASeatThatWasLostAtAnotherAddressKeepsNobodyOut(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 1, nil)
	loseSeat(members[0], must(testbed.FreeAddress()))
	start(t, members[0])
	awaitServing(t, open(t, endpoints, nil), 1)
}

// The member's folder is copied over that of a process that stayed out.
func TestAFolderThatMovesBringsItsSeatToWhereOneWasLost(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 1, nil)
	cfg := members[0]
	first := start(t, cfg)
	awaitServing(t, open(t, endpoints, nil), 1)
	must(0, first.Close())
	cfg.PeerAddress = must(testbed.FreeAddress())
	cfg.Peers = map[string]string{cfg.Name: cfg.PeerAddress}
	loseSeat(cfg, cfg.PeerAddress)
	start(t, cfg)
	awaitServing(t, open(t, endpoints, nil), 1)
}
