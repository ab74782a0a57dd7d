package testbed

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"time"
)

// Row is one process in a [Status].
type Row struct {
	Name, State, URL string
	PID, Epoch, Live int
	Replica, Stage   int
	Leader           bool

	// Role is the list in which it appears.
	Role Role `json:"-"`
	// Seat is for whoever started the process: what stays the same through restarts, moves and changes of name.
	Seat string `json:"-"`
}

// Status is an answer of `baton status --json`.
type Status struct{ Directories, Gateways, Endpoints []Row }

// All returns the rows of every role.
func (s Status) All() []Row { return slices.Concat(s.Directories, s.Gateways, s.Endpoints) }

// Serving returns the rows that take new work.
func Serving(rows []Row) []Row {
	return slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return row.State != "serving" })
}

// Status asks what the cluster is like now.
func (s *Site) Status(ctx context.Context, limit time.Duration, baton string) (Status, error) {
	var status Status
	out, err := s.Run(ctx, limit, baton, "status", "--json")
	if err != nil {
		return status, err
	}
	if err := json.Unmarshal([]byte(out), &status); err != nil {
		return status, fmt.Errorf("baton status --json: %w", err)
	}
	for role, rows := range map[Role][]Row{Stage: status.Endpoints, Gateway: status.Gateways, Directory: status.Directories} {
		for i := range rows {
			rows[i].Role = role
		}
	}
	return status, nil
}

var prober = http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Get fetches a probe or metrics. Any answer but 200 is an error, with its status beside it.
func Get(url, token string) (body string, status int, err error) {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return "", 0, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	reply, err := prober.Do(request)
	if err != nil {
		return "", 0, err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if err == nil && reply.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", url, reply.Status, text)
	}
	return string(text), reply.StatusCode, err
}

// WatchStalls tells of each time that this process was kept from running, which would pass for
// the cluster's wait. It returns when ctx ends.
func WatchStalls(ctx context.Context, stalled func(time.Duration)) {
	const tick = 10 * time.Millisecond
	for last := time.Now(); Sleep(ctx, tick); last = time.Now() {
		runtime.Gosched() // a timer jumps the queue for a core, and a client does not
		stalled(time.Since(last) - tick)
	}
}

// Sleep waits for d, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
