package main

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/member"
)

// startLimit bounds the wait for a name, and for a first route.
const startLimit = 30 * time.Second

// retryAfter is how long a stream waits after a refusal.
const retryAfter = 10 * time.Millisecond

// batonNode has default settings, but logs only trouble.
func batonNode(directory string) baton.Node {
	slog.SetLogLoggerLevel(slog.LevelError) // the end of a run kills the stages
	return baton.Node{Directory: must(etcd.Open(etcd.Config{Endpoints: []string{directory}}))}
}

func batonServe(s stageSpec) string {
	config := baton.StageConfig{Node: batonNode(s.Next), Model: hashModel(s.run), Stage: s.Stage, Replica: s.Replica}
	go func() { check(baton.RunStage(context.Background(), config)) }()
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
		Peers: map[string]string{"only": addresses[1]}, NewCluster: true,
	}))
	for replica := range d.Replicas {
		d.spawnReplica(replica, addresses[0])
	}
	gateway := must(baton.StartGateway(ctx, baton.GatewayConfig{Node: node, Model: hashModel(d.run)}))
	for serving(gateway) < d.Replicas*stages && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	go d.consume(gateway)
}

func serving(gateway *baton.Gateway) (count int) {
	for _, holder := range gateway.Holders() {
		if holder.State == "serving" {
			count++
		}
	}
	return count
}

// consume runs every stream's generations. Tokens are taken in the goroutine that read them from
// the network, as the other peers' drivers do.
func (d *driver) consume(gateway *baton.Gateway) {
	due := make(chan int, d.Streams) // streams that need a new generation
	for index := range d.Streams {
		time.AfterFunc(d.startOf(index), func() { due <- index })
	}
	generations := make([]int64, d.Streams)
	for index := range due {
		request := baton.Request{Prompt: []baton.Token{prompt(index, generations[index])}, MaxTokens: generationTokens}
		stream, err := gateway.Generate(context.Background(), request)
		if errors.Is(err, baton.ErrOverloaded) { // dense traffic fills the stages. The wait counts against baton
			time.AfterFunc(retryAfter, func() { due <- index })
			continue
		}
		check(err)
		generations[index]++
		more := true
		stream.Notify(func() {
			tokens, err := stream.Take()
			for i := 0; more && i < len(tokens); i++ {
				_, more = d.record(index, tokens[i])
			}
			if !errors.Is(err, io.EOF) {
				check(err)
			} else if more {
				more = false
				due <- index
			}
		})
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
