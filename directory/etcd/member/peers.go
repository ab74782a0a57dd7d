package member

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"reflect"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"fernhollow.example/baton/directory/etcd/internal/dial"
)

// The calls that members make to each other, beside Raft's, on the peer port. Each is a PUT, which
// no web page can send unasked, with JSON both ways.
const (
	standingPath = "/baton/v1/standing" // takes a greeting, returns a standing
	quorumPath   = "/baton/v1/quorum"   // succeeds if the member is in touch with a quorum
	admitPath    = "/baton/v1/admit"    // takes an applicant, returns an admission
	promotePath  = "/baton/v1/promote"  // takes a learner's id
)

// membersPath is etcd's own, and a GET. It lists the members with their ids.
const membersPath = "/members"

const (
	callTimeout  = 5 * time.Second
	maxCallBytes = 64 << 10
)

func newPeerClient(config *tls.Config) *http.Client {
	return &http.Client{Timeout: callTimeout, Transport: &http.Transport{DialContext: dialPeer, TLSClientConfig: dial.WithPass(config, dial.Urgent, "http/1.1")}}
}

func dialPeer(ctx context.Context, _, address string) (net.Conn, error) {
	return dial.Member(ctx, address)
}

// useOwnDialer has Raft give up a connection whose path is broken. etcd's own would wait for TCP, which after
// a cut may take as long again. The transport must have no peers, and offers no hook.
func useOwnDialer(transport *rafthttp.Transport) {
	for _, name := range []string{"streamRt", "pipelineRt"} {
		field := (*http.RoundTripper)(reflect.ValueOf(transport).Elem().FieldByName(name).Addr().UnsafePointer())
		own := (*field).(*http.Transport).Clone()
		own.DialContext = dialPeer
		*field = own
	}
}

func (m *Member) newPeerServer() *http.Server {
	mux := http.NewServeMux()
	handle(mux, standingPath, m.greet)
	handle(mux, quorumPath, whileRunning(m, (*server).confirmQuorum))
	handle(mux, admitPath, m.admit)
	handle(mux, promotePath, whileRunning(m, (*server).promote))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if server := m.server.Load(); server != nil {
			server.raft.ServeHTTP(w, r)
		} else {
			http.Error(w, errNotRunning.Error(), http.StatusServiceUnavailable)
		}
	})
	return &http.Server{
		Handler: mux, ReadHeaderTimeout: callTimeout,
		ErrorLog: slog.NewLogLogger(m.log.Handler(), slog.LevelDebug),
	}
}

var errNotRunning = errors.New("the member is not running yet")

func whileRunning[In, Out any](m *Member, method func(*server, context.Context, In) (Out, error)) func(context.Context, In) (Out, error) {
	return func(ctx context.Context, in In) (out Out, err error) {
		server := m.server.Load()
		if server == nil {
			return out, errNotRunning
		}
		return method(server, ctx, in)
	}
}

func handle[In, Out any](mux *http.ServeMux, path string, answer func(context.Context, In) (Out, error)) {
	mux.HandleFunc("PUT "+path, func(w http.ResponseWriter, r *http.Request) {
		var in In
		if err := json.NewDecoder(io.LimitReader(r.Body, maxCallBytes)).Decode(&in); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		out, err := answer(r.Context(), in)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(out) // the caller asks again
	})
}

// call makes one of the calls above to the member at a peer address.
func (m *Member) call(ctx context.Context, address, path string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	return m.exchange(ctx, http.MethodPut, address, path, body, out)
}

func (m *Member) exchange(ctx context.Context, method, address, path string, body []byte, out any) error {
	request, err := http.NewRequestWithContext(ctx, method, m.cfg.url(address)+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := m.peers.Do(request)
	if err != nil {
		return errors.Unwrap(err) // without the URL, which says nothing more than the address
	}
	body, err = io.ReadAll(io.LimitReader(response.Body, maxCallBytes))
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return fmt.Errorf("%s: %w", address, err)
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %q", address, bytes.TrimSpace(body))
	}
	return json.Unmarshal(body, out)
}
