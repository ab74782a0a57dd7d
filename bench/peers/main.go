// Command peers measures one closed-loop pipeline over baton and over the messaging libraries that
// a user would pick instead. See README.md.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"os"
	"sync/atomic"
	"time"
)

// A peer is one way to carry a generation round the pipeline.
type peer struct {
	// drive starts the other processes and every stream.
	drive func(d *driver)
	// serve runs one stage in the background. It returns the address that its predecessor sends to.
	serve func(s stageSpec) string
}

var peers = map[string]peer{
	"baton":      {batonDrive, batonServe},
	"tcp":        {tcpDrive, tcpServe},
	"grpc":       {grpcDrive, grpcServe},
	"nats":       {natsDrive, natsServe},
	"protoactor": {actorDrive, actorServe},
}

// anyPort is where every process listens.
const (
	loopback = "127.0.0.1"
	anyPort  = loopback + ":0"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) == 3 && os.Args[1] == childCommand {
		runChild(os.Args[2])
		return
	}
	var (
		one run
		all comparison
	)
	traffic := flag.String("traffic", "", "only dense or only paced; both unless given, or dense with -peer")
	flag.StringVar(&one.Peer, "peer", "", "run only this `peer`, once: baton, tcp, grpc, nats or protoactor")
	flag.IntVar(&one.Streams, "streams", 0, "generations that run at once; 1000 dense or 6000 paced unless given")
	flag.IntVar(&one.Replicas, "replicas", 0, "replicas of 4 stage processes; 2 dense or 40 paced unless given")
	flag.DurationVar(&one.Delay, "delay", pacedDelay, "idle time that each stage adds to a token of paced traffic")
	flag.IntVar(&one.Bytes, "bytes", smallBytes, "with -peer: size of an activation")
	profiles := flag.String("profile", "", "with -peer: write a CPU profile of each process into this `folder`")
	asJSON := flag.Bool("json", false, "with -peer: print the figures as JSON")
	flag.DurationVar(&all.window, "window", 3*time.Second, "how long each run measures, after its warm-up")
	flag.IntVar(&all.repeats, "repeats", 3, "runs of each case")
	procs := flag.String("procs", "1,2,4", "values of GOMAXPROCS to try for each library in dense traffic, besides the default")
	flag.Parse()

	if *traffic == "paced" {
		one = one.paced()
	}
	switch {
	case flag.NArg() > 0:
		log.Fatalf("unexpected argument %q; see -help", flag.Arg(0))
	case *traffic != "" && *traffic != "dense" && *traffic != "paced":
		log.Fatalf("-traffic is %q, want dense or paced", *traffic)
	case all.window < 100*time.Millisecond || all.repeats < 1:
		log.Fatal("-window must be at least 100ms, and -repeats at least 1")
	case one.Streams < 0 || one.Streams > maxStreams || one.Bytes < minBytes || one.Bytes > maxBytes:
		log.Fatalf("-streams must be 1 to %d, and -bytes %d to %d", maxStreams, minBytes, maxBytes)
	case one.Replicas < 0 || one.Replicas > maxReplicas || one.Delay <= 0 || one.Delay > time.Second:
		log.Fatalf("-replicas must be 1 to %d, and -delay above 0 and at most 1s", maxReplicas)
	case one.Peer == "":
		all.procs = must(parseProcs(*procs))
		all.compare(os.Stdout, one, *traffic)
		return
	case peers[one.Peer].drive == nil:
		log.Fatalf("unknown peer %q; see -help", one.Peer)
	case *traffic != "paced":
		one = one.dense()
	}
	if figures := one.measure(all.window, *profiles); *asJSON {
		fmt.Println(toJSON(figures))
	} else {
		fmt.Println(figures)
	}
}

// dense and paced fill in what the flags left out.
func (r run) dense() run {
	r.Streams, r.Replicas, r.Delay = cmp.Or(r.Streams, denseStreams), cmp.Or(r.Replicas, denseReplicas), 0
	return r
}

func (r run) paced() run {
	r.Streams, r.Replicas = cmp.Or(r.Streams, pacedStreams), cmp.Or(r.Replicas, pacedReplicas)
	return r
}

// finished is set once the measurement is over. Links then break because processes are exiting.
var finished atomic.Bool

// check ends the run on any error: a benchmark that retried would measure something else.
func check(err error) {
	if err == nil {
		return
	}
	if finished.Load() {
		select {}
	}
	log.Fatal(err)
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
