package cli

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"strings"
	"testing"
)

// probingFlags asks the node's probes while the model is being opened.
type probingFlags struct {
	address string
	codes   map[string]int
}

func (f *probingFlags) Open(context.Context) (Model, error) {
	for _, path := range []string{"/livez", "/readyz"} {
		if reply, err := http.Get("http://" + f.address + path); err == nil {
			f.codes[path] = reply.StatusCode
			reply.Body.Close()
		}
	}
	return nil, errors.New("no model")
}

func TestANodeIsAliveButNotReadyWhileItsEngineStarts(t *testing.T) {
	for _, command := range []string{"stage --stage=0 --metrics", "gateway --http"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		flags := &probingFlags{address: listener.Addr().String(), codes: map[string]int{}}
		listener.Close()
		runWith(t.Context(), flags, append(strings.Fields(command), flags.address, "--directory=127.0.0.1:1"), io.Discard, io.Discard)
		if want := (map[string]int{"/livez": http.StatusOK, "/readyz": http.StatusServiceUnavailable}); !maps.Equal(flags.codes, want) {
			t.Errorf("%s: the probes give %v, want %v", command, flags.codes, want)
		}
	}
}
