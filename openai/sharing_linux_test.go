package openai

import (
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernhollow.example/baton/internal/http/mux"
)

func TestAStreamIsStrandedOnceItsSharedSocketGetsNoAcknowledgement(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	f := c.front()
	defer c.holdAt(4)()
	socket, err := net.Dial("tcp", f.address)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if status, err := mux.Upgrade(t.Context(), socket, "http://"+f.address, ""); status != http.StatusSwitchingProtocols {
		t.Fatal(status, err)
	}
	request := httptest.NewRequest(http.MethodPost, "http://"+f.address+"/v1/completions", strings.NewReader(ask(`"prompt":"Hi","stream":true,"resumable":true`)))
	if err := request.Write(mux.Client(socket.(*net.TCPConn)).Open()); err != nil {
		t.Fatal(err)
	}
	replies := &f.connections.replies
	await(t, "the stream", func() bool { return replies.noteSlowReaders() == 1 })
	replies.mu.Lock()
	conn := slices.Collect(maps.Keys(replies.conns))[0]
	replies.mu.Unlock()
	defer conn.closeIfStranded(func() bool { return true })()

	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	_ = conn.socket.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	began := time.Now()
	await(t, "its generation to end", func() bool { return f.gateway.Stats().Live == 0 })
	if took := time.Since(began); err != nil || took > 2*clientPatience { // with room for a busy machine
		t.Errorf("it took %v (%v)", took, err)
	}
}
