package main

import (
	"context"
	"log/slog"
	"os"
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
	for stream := range d.Streams {
		go func() {
			for n := int64(0); d.generate(gateway, stream, n); n++ {
				continue
			}
		}()
	}
}

// generate runs a stream's n-th generation, and reports whether to start another.
func (d *driver) generate(gateway *baton.Gateway, stream int, n int64) bool {
	s := must(gateway.Generate(context.Background(), baton.Request{Prompt: []baton.Token{prompt(stream, n)}, MaxTokens: generationTokens}))
	defer s.Close()
	for token, err := range s.Tokens() {
		check(err)
		if _, more := d.record(stream, token); !more {
			return false
		}
	}
	return true
}

func freeAddresses() (addresses [2]string) {
	for i := range addresses {
		l := listen()
		defer l.Close()
		addresses[i] = l.Addr().String()
	}
	return addresses
}
