package cluster

import (
	"net"
	"os"
	"strings"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOneSupervisorToAFolder(t *testing.T) {
	h := home(t.TempDir())
	release, err := h.occupy()
	must(t, err)
	if _, err := h.occupy(); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("a second supervisor got %v", err)
	}
	release()
	release, err = h.occupy()
	must(t, err)
	release()
}

func TestReservedPortsAreFreeForTheirNodesAlone(t *testing.T) {
	var ours, theirs Ports
	defer ours.Release()
	first, err := ours.Choose(2)
	must(t, err)
	if theirs.reserve(first+1, 1) == nil {
		t.Error("another cluster took a port whose node is down")
	}
	node, err := net.Listen("tcp", loopback(first))
	must(t, err)
	defer node.Close()
	if err := theirs.insist(first, 1); err == nil || !strings.Contains(err.Error(), "--port") {
		t.Errorf("a port in use gave %v", err)
	}
}

func TestDirectoryIsKeptOnlyIfItsPortsAndSizeAre(t *testing.T) {
	h := home(t.TempDir())
	var ports Ports
	defer ports.Release()
	data := h.path(memberName(0))
	again := func(members int) (chosen memberPorts, dataKept bool) {
		must(t, os.MkdirAll(data, 0o700))
		chosen, err := h.directoryPorts(&ports, members)
		must(t, err)
		_, err = os.Stat(data)
		return chosen, err == nil
	}
	first, _ := again(3)
	ports.Release()
	if second, kept := again(3); second != first || !kept {
		t.Errorf("got %v after %v, data kept: %v", second, first, kept)
	}
	if second, kept := again(3); second == first || kept {
		t.Errorf("with the ports taken: got %v after %v, data kept: %v", second, first, kept)
	}
	ports.Release()
	if _, kept := again(1); kept {
		t.Error("a member of three was kept for a directory of one")
	}
}

func TestOldMembersNeverGetNewPorts(t *testing.T) {
	h := home(t.TempDir())
	must(t, os.MkdirAll(h.path(memberName(0)), 0o700))
	must(t, os.WriteFile(h.portsFile(), nil, 0o600))
	var ports Ports
	defer ports.Release()
	if _, err := h.directoryPorts(&ports, 1); err == nil || !strings.Contains(err.Error(), h.portsFile()) {
		t.Errorf("an empty file of ports gave %v", err)
	}
}
