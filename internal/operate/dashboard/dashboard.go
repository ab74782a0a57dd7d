// Package dashboard is the live page: whether the cluster is well, its fleet, its incidents, where
// its time goes, and boxes to look up a request and to send a prompt. The page is the files in
// web/, which need no build step and nothing from outside. It polls /live/state once a second.
//
// Any gateway shows the whole cluster. Each records what it sees itself, and asks the others for
// their news while somebody looks. Nothing here checks who is asking: package operator does.
package dashboard

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/operate/chronicle"
	"fernhollow.example/baton/internal/operate/history"
	"fernhollow.example/baton/internal/operate/metrics"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/model"
)

const (
	// stateLife is how long one state serves all viewers.
	stateLife    = 500 * time.Millisecond
	maxBodyBytes = 1 << 20
	// diskPatience is how long the gateway's exit waits for a disk that may have hung.
	diskPatience = time.Second
)

//go:embed web/*.html web/*.css web/*.js web/*.svg
var embedded embed.FS

// Files serves the page itself, which holds no data.
func Files() http.Handler {
	web, _ := fs.Sub(embedded, "web") // the path is valid
	return http.FileServerFS(web)
}

// Config has the page's sources.
type Config struct {
	Gateway *baton.Gateway
	// Node is the gateway's. Its Directory, Transport and Logger must be set.
	Node      baton.Node
	Tokenizer model.Tokenizer
	Status    status.Source
	// Waits gets the gateway's OnTieredToken.
	Waits   *metrics.Waits
	History *history.Store
	// Dir is where the page keeps its past.
	Dir string
}

// Dashboard is one gateway's part of the live page. It is safe for concurrent use.
type Dashboard struct {
	config    Config
	chronicle *chronicle.Chronicle
	recorder  *chronicle.Recorder
	sampler   sampler
	view      view
	surveyor  surveyor
	started   atomic.Bool

	stopFiles    context.CancelFunc
	filesStopped chan struct{}

	stateMu sync.Mutex
	state   []byte
	stateAt time.Time
}

// New returns a dashboard whose hooks can be given to a gateway that has yet to start.
func New() *Dashboard {
	c := chronicle.New()
	return &Dashboard{chronicle: c, recorder: chronicle.NewRecorder(c), view: view{listings: map[string]*listing{}}, filesStopped: make(chan struct{})}
}

// AddMove is a gateway's OnMove hook.
func (d *Dashboard) AddMove(move baton.Move) { d.recorder.Move(move) }

// AddRecovery is a gateway's OnRecovery hook.
func (d *Dashboard) AddRecovery(recovery baton.Recovery) { d.recorder.Recovery(recovery) }

// AddResumption is a gateway's OnResumption hook.
func (d *Dashboard) AddResumption(resumption baton.Resumption) { d.recorder.Resumption(resumption) }

// Start watches the cluster until ctx ends, and returns the handler of the paths under /live/.
func (d *Dashboard) Start(ctx context.Context, config Config) http.Handler {
	d.config = config
	defer d.started.Store(true)
	d.view.recall(config.Gateway.View())
	d.sample(time.Now())
	go d.keepSampling(ctx)
	go d.watchForPauses(ctx)
	go d.watchStages(ctx)

	if clerk, ok := config.Node.Directory.(directory.Clerk); ok {
		d.chronicle.SetLocation(clerk.Location())
	}
	var keeping context.Context
	keeping, d.stopFiles = context.WithCancel(ctx)
	unviewed, setViewed := context.WithCancel(keeping)
	go d.keepFiles(keeping, unviewed)
	go d.keepInTouch(ctx)
	var viewed sync.Once
	go config.Node.Directory.Watch(ctx, "", func(changes []directory.Change) {
		d.apply(changes)
		viewed.Do(func() {
			setViewed()
			go d.watchMembers(ctx)
		})
	})

	mux := http.NewServeMux()
	mux.HandleFunc("GET /live/state", d.serveState)
	mux.HandleFunc("GET /live/trace", d.serveTrace)
	mux.HandleFunc("POST /live/dismiss", d.serveDismissal)
	mux.HandleFunc("POST /live/generate", d.serveGeneration)
	return mux
}

// keepFiles runs until ctx ends. unviewed ends with it, or once the directory has answered.
func (d *Dashboard) keepFiles(ctx, unviewed context.Context) {
	defer close(d.filesStopped)
	if name := d.config.Gateway.Name(); name != jury.RealName(name) { // a guest may go without that answer for hours
		for _, record := range d.config.Gateway.View() {
			d.chronicle.RecallIncarnation(record.Epoch.Incarnation)
		}
		d.keepFilesAs(unviewed, name, func() {})
	}
	if <-unviewed.Done(); ctx.Err() == nil {
		d.keepFilesAs(ctx, d.config.Gateway.Name(), func() { d.recallDrains(ctx) })
	}
}

// keepFilesAs has the pulse begin at once, and the chronicle's file after prepare.
func (d *Dashboard) keepFilesAs(ctx context.Context, name string, prepare func()) {
	gateway := d.config.Gateway
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() {
		prepare()
		d.chronicle.Keep(ctx, d.config.Dir, name, d.config.Node.Logger)
	})
	d.chronicle.Pulse(ctx, d.config.Dir, d.host(), func() (string, int) { return gateway.Name(), gateway.Pulse().Live })
}

func (d *Dashboard) host() string {
	name, _ := os.Hostname() // as a node's default, which is empty if this fails
	return cmp.Or(d.config.Node.Host, name)
}

func (d *Dashboard) recallDrains(ctx context.Context) {
	if store, ok := d.config.Node.Directory.(directory.DrainStore); ok {
		drains, err := store.Drains(ctx)
		if err != nil {
			d.config.Node.Logger.Warn("the live page may take earlier drains for losses", "error", err)
		}
		d.chronicle.RecallDrains(drains)
	}
}

// Leave says that the gateway has stopped in good order. Otherwise the next one in its folder records a crash.
func (d *Dashboard) Leave() {
	d.stopFiles()
	select {
	case <-d.filesStopped:
	case <-time.After(diskPatience):
	}
}

// Status is a gateway's OnStatus hook.
func (d *Dashboard) Status() ([]byte, error) {
	if !d.started.Load() {
		return nil, errors.New("it is starting")
	}
	var s struct{ Cluster json.RawMessage }
	err := json.Unmarshal(d.encodedState(context.Background()), &s)
	return s.Cluster, err
}

func (d *Dashboard) serveState(w http.ResponseWriter, r *http.Request) {
	if !r.URL.Query().Has("hidden") { // a tab in the background shows only the verdict
		d.surveyor.lookedAt.Store(time.Now().UnixNano())
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(d.encodedState(context.WithoutCancel(r.Context()))) // other viewers share the answer, and this one may have left
}

func (d *Dashboard) encodedState(ctx context.Context) []byte {
	d.stateMu.Lock()
	defer d.stateMu.Unlock()
	if time.Since(d.stateAt) > stateLife {
		d.state, _ = json.Marshal(d.gatherAwake(ctx)) // plain fields cannot fail
		d.stateAt = time.Now()
	}
	return d.state
}

// serveDismissal takes the names of missing processes that are not coming back.
func (d *Dashboard) serveDismissal(w http.ResponseWriter, r *http.Request) {
	var names []string
	if readJSON(w, r, &names) {
		d.chronicle.Excuse(names)
	}
}

// readJSON answers the request itself if it reports false.
func readJSON(w http.ResponseWriter, r *http.Request, into any) bool {
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBodyBytes)).Decode(into)
	if err != nil {
		http.Error(w, "the request is not the expected JSON, or is over 1 MiB", http.StatusBadRequest)
	}
	return err == nil
}

// repeat calls f at once and then at every interval, until ctx ends.
func repeat(ctx context.Context, interval time.Duration, f func()) {
	for ticks := time.Tick(interval); ctx.Err() == nil; {
		f()
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}
