// Package dashboard is a gateway's live page: the fleet, failovers as they happen, the wait between
// tokens, and a box to send a prompt. The page is the files in web/, which need no build step and
// nothing from outside. It polls /live/state once a second.
//
// The fleet comes from the directory, so it is the whole cluster's. The rest is this gateway's own.
// Nothing here checks who is asking: package operator does.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/observe/metrics"
	"fernhollow.example/baton/internal/observe/status"
	"fernhollow.example/baton/model"
)

// reportLife is how long one reading of the directory serves all viewers.
const reportLife = 500 * time.Millisecond

//go:embed web/*.html web/*.css web/*.js web/*.svg
var embedded embed.FS

// Files serves the page itself, which holds no data.
func Files() http.Handler {
	web, _ := fs.Sub(embedded, "web") // the path is valid
	return http.FileServerFS(web)
}

// Config has the page's sources.
type Config struct {
	Gateway   *baton.Gateway
	Tokenizer model.Tokenizer
	Directory status.Source
	// Waits and Moves get the gateway's OnToken and OnMove.
	Waits *metrics.Waits
	Moves *Moves
}

type dashboard struct {
	Config
	timeline timeline

	mu      sync.Mutex
	report  status.Report // the last that could be read
	problem error
	readAt  time.Time
}

// Data returns the handler of the paths under /live/. It samples the waits until ctx ends.
func Data(ctx context.Context, config Config) http.Handler {
	d := &dashboard{Config: config}
	go d.timeline.follow(ctx, config.Gateway, config.Waits)
	mux := http.NewServeMux()
	mux.HandleFunc("GET /live/state", d.serveState)
	mux.HandleFunc("POST /live/generate", d.serveGeneration)
	return mux
}

// state is all that the page shows. web/types.d.ts mirrors it.
type state struct {
	Now     int64  `json:"now"`
	Gateway string `json:"gateway"`
	Model   string `json:"model"`
	Stages  int    `json:"stages"`

	Cluster status.Report `json:"cluster"`
	// Problem says why Cluster is old.
	Problem string `json:"problem"`
	// Doubts are the holders that the gateway does not take for healthy. It knows of a crash a whole
	// lease before the directory does.
	Doubts []doubt `json:"doubts"`

	Exposed int    `json:"exposed"`
	Failed  uint64 `json:"failed"`
	Refused uint64 `json:"refused"`

	Seconds []second `json:"seconds"`
	Moves   []wave   `json:"moves"`
}

type doubt struct {
	Name  string `json:"name"`
	Epoch uint64 `json:"epoch"`
	State string `json:"state"`
}

func (d *dashboard) serveState(w http.ResponseWriter, r *http.Request) {
	report, problem := d.readCluster(context.WithoutCancel(r.Context())) // other viewers share the answer
	spec, stats := d.Gateway.Spec(), d.Gateway.Stats()
	s := state{
		Now: time.Now().UnixMilli(), Gateway: d.Gateway.Name(), Model: spec.Name, Stages: spec.Stages, Cluster: report, Doubts: []doubt{},
		Exposed: stats.Exposed, Failed: stats.Failed, Refused: stats.RefusedNoStage + stats.RefusedOverloaded,
		Seconds: d.timeline.recent(), Moves: d.Moves.recent(),
	}
	if problem != nil {
		s.Problem = problem.Error()
	}
	for _, view := range d.Gateway.Holders() {
		if view.State != string(status.Serving) {
			s.Doubts = append(s.Doubts, doubt{view.Name, view.Epoch, view.State})
		}
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(s) // the viewer may have left
}

func (d *dashboard) readCluster(ctx context.Context) (status.Report, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.readAt) > reportLife {
		report, err := status.Read(ctx, d.Directory)
		if d.problem, d.readAt = err, time.Now(); err == nil {
			d.report = report
		}
	}
	return d.report, d.problem
}
