package main

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/member"
)

// startLimit bounds the wait for a name, and for a first route.
const startLimit = 30 * time.Second

// batonNode has default settings, but logs only trouble.
func batonNode(directory string) baton.Node {
	slog.SetLogLoggerLevel(slog.LevelWarn)
	return baton.Node{Directory: must(etcd.Open(etcd.Config{Endpoints: []string{directory}}))}
}

func batonServe(s stageSpec) string {
	ctx, cancel := context.WithTimeout(context.Background(), startLimit)
	defer cancel()
	must(baton.StartStage(ctx, baton.StageConfig{Node: batonNode(s.Next), Model: hashModel(s.Bytes), Stage: s.Stage, Replica: s.Replica}))
	return s.Next
}

// batonDrive makes the driver the gateway and the directory, so baton gets no extra process.
func batonDrive(d *driver) {
	ctx, cancel := context.WithTimeout(context.Background(), startLimit)
	defer cancel()
	addresses, dataDir := freeAddresses(), must(os.MkdirTemp("", "peers-"))
	d.cleanUp = func() { _ = os.RemoveAll(dataDir) } // the member is still running, and may add a file
	node := batonNode(addresses[0])
	must(member.Start(ctx, member.Config{
		Name: "only", DataDir: dataDir, ClientAddress: addresses[0], PeerAddress: addresses[1],
		Peers: map[string]string{"only": addresses[1]},
	}))
	for replica := range replicas {
		d.spawnReplica(replica, addresses[0])
	}
	gateway := must(baton.StartGateway(ctx, baton.GatewayConfig{Node: node, Model: hashModel(d.Bytes)}))
	for gateway.Ready() != nil && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	go d.consume(gateway)
}

// consume takes every stream's tokens in one goroutine, as the other peers' drivers do.
func (d *driver) consume(gateway *baton.Gateway) {
	news := make(chan int, d.Streams)
	type reader struct {
		stream     *baton.Stream
		generation int64
		queued     atomic.Bool
	}
	readers := make([]reader, d.Streams)
	start := func(index int) {
		r := &readers[index]
		r.stream = must(gateway.Generate(context.Background(), baton.Request{Prompt: []baton.Token{prompt(index, r.generation)}, MaxTokens: generationTokens}))
		r.generation++
		notify := func() {
			if !r.queued.Swap(true) {
				news <- index
			}
		}
		r.stream.Notify(notify)
		notify()
	}
	for index := range readers {
		start(index)
	}
	for index := range news {
		r := &readers[index]
		r.queued.Store(false)
		if r.stream == nil {
			continue
		}
		tokens, err := r.stream.Take()
		more := true
		for i := 0; more && i < len(tokens); i++ {
			_, more = d.record(index, tokens[i])
		}
		switch {
		case !more:
			r.stream.Close()
			r.stream = nil
		case errors.Is(err, io.EOF):
			start(index)
		default:
			check(err)
		}
	}
}

func freeAddresses() (addresses [2]string) {
	for i := range addresses {
		l := listen()
		defer l.Close()
		addresses[i] = l.Addr().String()
	}
	return addresses
}
