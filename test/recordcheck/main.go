// Recordcheck runs a baton cluster under load and faults, records what clients send and get, and checks the record.
package main

import (
	"context"
	"encoding/gob"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"sync"
	"syscall"
	"time"
)

var (
	baton           = flag.String("baton", "", "the program: baton itself, or recmodel")
	dir             = flag.String("dir", "", "an empty folder for logs and the record")
	recheck         = flag.Bool("check", false, "only check the record in -dir")
	sabotage        = flag.Bool("sabotage", false, "with -check: spoil the record in several ways, each of which must be noticed")
	show            = flag.String("show", "", "with -check: print the story of the request with this number or completion id")
	seed            = flag.Uint64("seed", 1, "")
	duration        = flag.Duration("time", 40*time.Second, "how long requests and faults start")
	replicas        = flag.Int("replicas", 3, "")
	depth           = flag.Int("stages", 3, "")
	gateways        = flag.Int("gateways", 2, "")
	work            = flag.Int("work", 100, "")
	stateBytes      = flag.Int("state", 256, "")
	activationBytes = flag.Int("activation", 64, "")
	mbit            = flag.Int("mbit", 0, "limit what each stage sends")
	nodeFlags       = flag.String("node-flags", "", "for stages and gateways, such as the model's")
	stageFlags      = flag.String("stage-flags", "--memory 256MiB", "")
	gatewayFlags    = flag.String("gateway-flags", "", "")
	clients         = flag.Int("clients", 60, "")
	mix             = flag.String("mix", "plain,plain,chat,fields,tools,responses,turns,turns,popular", "kinds of conversation")
	vias            = flag.String("via", "direct,resume,proxy,proxy", "direct, resume (direct and resumable) or proxy")
	promptMax       = flag.Int("prompt", 1500, "the longest prompt")
	promptMin       = flag.Int("prompt-min", 1, "the shortest")
	outputMax       = flag.Int("output", 300, "the longest answer")
	outputMin       = flag.Int("output-min", 1, "the shortest")
	hangups         = flag.Float64("hangups", 0.05, "the share of streams that hang up")
	hops            = flag.Float64("hops", 0.1, "the share of resumable streams that drop their connection and resume, by themselves")
	faults          = flag.String("faults", "stage,gateway,dir", "faults, or sets of them; see faults.go")
	overlap         = flag.Int("overlap", 1, "faults at a time")
	gap             = flag.Duration("gap", time.Second, "the mean pause between faults")
	settle          = flag.Duration("settle", 2*time.Second, "how long after its fault a node counts as a well peer")
	longest         = flag.Duration("longest", 5*time.Second, "the longest pause or cut")
	fixedHold       = flag.Duration("hold", 0, "the length of every pause or cut, if set")
	fixedPorts      = flag.Bool("fixed-ports", false, "a node that restarts listens where it did")
	guests          = flag.Bool("guests", false, "never confirm the first start, so that every node is a guest")
	padding         = flag.Int("padding", 0, "bytes of description in the schema of the kind \"schema\"")
	onlyStage       = flag.Int("only-stage", -1, "aim stage faults at this stage")
	zones           = flag.Int("zones", 0, "deal machines, gateways and members to this many zones")
	cellSize        = flag.String("cells", "", "REPLICAS,GATEWAYS: the least size of a cell, which only recmodel can set")
	noDirectory     = flag.String("nodir", "", "AWAY,BACK: take the whole directory away for so long and bring it back for so long, in turn, beside the other faults")
	deadLinks       = flag.Int("dead-links", 0, "keep this many links between a gateway and a machine dead, each for 3 to 10 s, beside the other faults")
	deadHow         = flag.String("dead-how", "link", "link (drops all), cable (for both whole machines), route (unreachable), often (drops 40%) or large (drops large packets)")
	tiers           = flag.Bool("tiers", false, "give the three API keys the three tiers, and send service_tier")
	late            = flag.Duration("late", 0, "a client that resumes by itself first waits for up to this long")
	arrivals        = flag.Duration("arrivals", 0, "also start a request this often, however many are waiting")
	badEvery        = flag.Duration("bad", 0, "send a request that harms an engine this long after the last one ended")
	badClients      = flag.Int("bad-clients", 1, "how many clients send those")
	badKinds        = flag.String("bad-kinds", "exit,crash,panic,error", "what those do")
	spareGateways   = flag.Int("spare-gateways", 1, "well gateways that a fault must leave")
	audit           = flag.Bool("audit", true, "also have the nodes keep baton's own record, for `baton audit`")
	examples        = flag.Int("examples", 3, "printed for each kind of violation")
)

const ms = int64(time.Millisecond)

func now() int64  { return time.Now().UnixNano() }
func lockThread() { runtime.LockOSThread() }

type (
	// Record is all that a run leaves for the checker, besides logs and steps.
	Record struct {
		Began, Ended      int64
		Stages, Work      int
		State, Activation int
		Tiers             bool
		Flags             string // of all nodes
		Requests          []*Request
		Hits              []Hit
		Cordons           []Fault // From is when `baton cordon` returned
		Metrics           map[string]int
		Faults            []Fault
		Procs             []Proc
		Epochs            []Epoch
		Notes             []Note
		Stalls            [][2]int64 // times when the harness's own timer was over 100 ms late
	}
	// Fault lasts From To, and its nodes were serving again at Back.
	Fault struct {
		Kind, Other    string
		Nodes          []string
		From, To, Back int64
	}
	// Hit is what one process suffered. How is killed, crashed, paused, drained, cut (from everybody, but perhaps for
	// the other stages of its machine) or split (cut off with a gateway). Only pauses, cuts and splits have a To.
	Hit struct {
		Pid      int
		How      string
		From, To int64
	}
	Proc struct {
		Name  string
		Pid   int
		Start int64
	}
	Epoch struct {
		Name       string
		Pid, Epoch int
		At         int64
	}
	Note struct {
		Kind, Text string
		At         int64
	}
	recorder struct {
		mu sync.Mutex
		Record
	}
)

var rec recorder

func (r *recorder) add(f func(*Record)) { r.mu.Lock(); defer r.mu.Unlock(); f(&r.Record) }

func (r *recorder) note(kind, format string, args ...any) {
	r.add(func(r *Record) { r.Notes = append(r.Notes, Note{kind, fmt.Sprintf(format, args...), now()}) })
}

func main() {
	flag.Parse()
	if !*recheck {
		play()
	}
	load := func() *Record {
		f, err := os.Open(file("record"))
		must(err)
		defer f.Close()
		r := new(Record)
		must(gob.NewDecoder(f).Decode(r))
		return r
	}
	switch {
	case *show != "":
		story(load(), *show)
	case *sabotage:
		os.Exit(selfTest(load))
	default:
		os.Exit(newVerdict(load()).check().print())
	}
}

func play() {
	must(os.MkdirAll(*dir, 0o755))
	c := newCluster()
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() { <-signals; must(fmt.Errorf("interrupted")) }()
	rec.Began, rec.Stages, rec.Work, rec.State, rec.Activation = now(), *depth, *work, *stateBytes, *activationBytes
	rec.Tiers, rec.Flags = *tiers, fmt.Sprintf("%s stage: %s gateway: %s", *nodeFlags, *stageFlags, *gatewayFlags)
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	go func() {
		for {
			before := now()
			if time.Sleep(10 * time.Millisecond); now()-before > 110*ms {
				rec.add(func(r *Record) { r.Stalls = append(r.Stalls, [2]int64{before, now()}) })
			}
		}
	}()
	go c.watchEpochs(ctx)
	var wg sync.WaitGroup
	wg.Go(func() { c.nemesis(ctx) })
	wg.Go(func() { c.directoryOutages(ctx) })
	for i := range *deadLinks {
		wg.Go(func() { c.killLinks(ctx, i) })
	}
	for i := range *badClients {
		wg.Go(func() { newClient(c, -1-i).misbehave(ctx) })
	}
	wg.Go(func() {
		for i := *clients + 1; *arrivals > 0 && ctx.Err() == nil; i++ {
			wg.Go(func() { newClient(c, i).converse(ctx, "plain", "arrival") })
			time.Sleep(*arrivals)
		}
	})
	for i := range *clients {
		wg.Go(func() { newClient(c, i).run(ctx) })
	}
	wg.Wait()
	if !await(10*time.Second, func() bool { return c.live() == "" }) {
		rec.note("still-live", "10 s after the last client left: %s", c.live())
	}
	if !await(30*time.Second, func() bool { return c.whole() == "" }) {
		rec.note("no-return", "at the end: %s", c.whole())
	}
	c.balance()
	rec.Ended = now()
	time.Sleep(1200 * time.Millisecond) // for the usage records
	c.mu.Lock()
	c.stop()
	c.mu.Unlock()
	theCluster = nil
	askBaton()
	f, err := os.Create(file("record"))
	must(err)
	rec.add(func(r *Record) { must(gob.NewEncoder(f).Encode(r)) })
	must(f.Close())
	must(sh("rm -rf " + file("data-*") + " " + file("store") + " " + file("history-*")))
}
