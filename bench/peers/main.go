// Command peers measures one closed-loop pipeline over baton and over the messaging libraries that
// a user would pick instead. See README.md.
package main

import (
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
	flag.StringVar(&one.Peer, "peer", "", "run only this `peer`, once: baton, tcp, grpc, nats or protoactor")
	flag.IntVar(&one.Streams, "streams", manyStreams, "with -peer: generations that run at once")
	flag.IntVar(&one.Bytes, "bytes", smallBytes, "with -peer: size of an activation")
	profiles := flag.String("profile", "", "with -peer: write a CPU profile of each process into this `folder`")
	asJSON := flag.Bool("json", false, "with -peer: print the figures as JSON")
	flag.DurationVar(&all.window, "window", 3*time.Second, "how long each run measures, after its warm-up")
	flag.IntVar(&all.repeats, "repeats", 3, "runs of each case")
	procs := flag.String("procs", "1,2,4", "values of GOMAXPROCS to try for each library, besides the default")
	flag.Parse()

	switch {
	case flag.NArg() > 0:
		log.Fatalf("unexpected argument %q; see -help", flag.Arg(0))
	case all.window < 100*time.Millisecond || all.repeats < 1:
		log.Fatal("-window must be at least 100ms, and -repeats at least 1")
	case one.Peer == "":
		all.procs = must(parseProcs(*procs))
		all.print(os.Stdout, all.measure())
	case peers[one.Peer].drive == nil:
		log.Fatalf("unknown peer %q; see -help", one.Peer)
	case one.Streams < 1 || one.Streams > maxStreams || one.Bytes < minBytes || one.Bytes > maxBytes:
		log.Fatalf("-streams must be 1 to %d, and -bytes %d to %d", maxStreams, minBytes, maxBytes)
	case *asJSON:
		fmt.Println(toJSON(one.measure(all.window, *profiles)))
	default:
		fmt.Println(one.measure(all.window, *profiles))
	}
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
