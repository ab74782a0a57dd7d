package main

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/transport/tcp"
)

// The parts that a process can play, and the lines that it prints.
const (
	playGateways, playFirstLife, playSecondLife = "gateways", "first-life", "second-life"

	stageIsGuest, stageNamed     = "stages that were guests", "stages with their names"
	gatewayIsGuest, gatewayNamed = "gateways that were guests", "gateways with names"
)

const (
	gatewayFolders = "gateways"
	// metaBytes is about the size of a stage's description.
	metaBytes = 300
)

var quiet = slog.New(slog.DiscardHandler)

// play runs until the process is killed, or one of its nodes fails.
func play(ctx context.Context, opts options) error {
	slog.SetDefault(quiet)
	secure, err := testbed.TLS(opts.keyFile())
	if err != nil {
		return err
	}
	config := etcd.Config{Endpoints: opts.Endpoints, TLS: secure, Logger: quiet}
	one, end := startStage, min(opts.First+perProcess, opts.Stages)
	switch opts.Play {
	case playGateways:
		one, end = opts.startGateway, opts.Gateways
	case playFirstLife:
		jurors, err := listJurors(ctx, config)
		if err != nil {
			return err
		}
		one = jurors.seatAndClaim
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for number := opts.First; number < end; number++ {
		dir, err := etcd.Open(config)
		if err != nil {
			return err
		}
		go func() {
			if err := one(ctx, dir, number); err != nil {
				fail(err)
			}
		}()
	}
	<-ctx.Done()
	return context.Cause(ctx)
}

func (o options) startGateway(ctx context.Context, dir *etcd.Directory, number int) error {
	m, err := fake.New(fake.Defaults())
	if err != nil {
		return err
	}
	host := fmt.Sprint("gateway-", number)
	gateway, err := baton.StartGateway(ctx, baton.GatewayConfig{
		Node: baton.Node{Directory: dir, Host: host, Logger: quiet}, Model: m, Index: baton.AnyFree, Folder: filepath.Join(o.Folder, gatewayFolders, host),
	})
	if err == nil {
		tellOfNames(gateway.Name, gatewayIsGuest, gatewayNamed)
	}
	return err
}

func stageName(number int) string { return fmt.Sprintf("fake/r%d/s%d", number/4, number%4) }

func startStage(ctx context.Context, dir *etcd.Directory, number int) error {
	stage, err := node.New(node.Config{
		Directory: dir, Transport: tcp.New(tcp.Config{}), Listen: "127.0.0.1:0", Logger: quiet,
		Meta: make([]byte, metaBytes), Load: func() int { return 0 }, Reclaim: true,
	}, idle{})
	if err != nil {
		return err
	}
	stage.Start()
	if err = stage.Claim(ctx, stageName(number)); err == nil {
		tellOfNames(stage.Name, stageIsGuest, stageNamed)
	}
	return err
}

// tellOfNames returns once a node that has started is no guest.
func tellOfNames(name func() string, isGuest, named string) {
	visits := func() bool { present := name(); return jury.RealName(present) != present }
	if visits() {
		fmt.Println(isGuest)
	}
	for visits() {
		time.Sleep(100 * time.Millisecond)
	}
	fmt.Println(named)
}

// jurors has the ids of the gateways.
type jurors []uint64

func listJurors(ctx context.Context, config etcd.Config) (all jurors, err error) {
	dir, err := etcd.Open(config)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	gateways, err := dir.List(ctx, "gateway/")
	for _, gateway := range gateways {
		all = append(all, gateway.Juror.ID)
	}
	return all, err
}

// seatAndClaim leaves in the directory what a stage would that had links with its jurors.
func (all jurors) seatAndClaim(ctx context.Context, dir *etcd.Directory, number int) error {
	var seated []uint64
	for seat := range min(jury.MaxJurors, len(all)) {
		seated = append(seated, all[(number+seat)%len(all)])
	}
	_, err := dir.Claim(ctx, directory.Record{
		Name: stageName(number), Address: "127.0.0.1:1", Instance: uint64(number + 1), Meta: make([]byte, metaBytes),
		Extensible: true, Nominate: func() []uint64 { return seated },
	})
	if err == nil {
		fmt.Println(stageNamed)
	}
	return err
}

// idle is a node's machine that does nothing.
type idle struct{}

func (idle) Start(*link.Table)                               {}
func (idle) Stop(clock.Time)                                 {}
func (idle) Tick(clock.Time)                                 {}
func (idle) Deadline() clock.Time                            { return clock.Never }
func (idle) Message(*link.Session, []byte, clock.Time) error { return nil }
func (idle) Closed(*link.Session, link.Reason, clock.Time)   {}
