// Scale runs many simulated holders against a real directory of three members, with names
// changing hands and the leader failing. It fails if any healthy holder's lease is lost or interrupted.
//
// Each holder has a client and connections of its own, as a stage process does. It needs Linux.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/key"
)

type options struct {
	Holders   int           `default:"10000" help:"Holders that keep their names."`
	Changes   int           `default:"50" help:"Further names that change hands each second."`
	Fault     string        `default:"kill" enum:"kill,freeze,starve,none" help:"Kill or freeze the leader, starve all members, or none."`
	Hogs      int           `help:"Busy processes that share one core with the starved members."`
	Newcomers int           `help:"Holders that start all at once, as the starved members wake."`
	Watchers  int           `help:"Further watchers of all names, as gateways are."`
	TLS       bool          `help:"Connect as a cluster with a key does."`
	Steady    time.Duration `default:"15s" help:"How long to measure before the fault."`
	Recovery  time.Duration `default:"15s" help:"How long to go on after the members are back."`
	Shard     []string      `hidden:"" help:"Be one process of holders, for the members at these addresses."`
	KeyFile   string        `hidden:""`
}

// downTime is how long the leader stays away: two leases.
const downTime = 4 * time.Second

func (o options) Validate() error {
	if o.Holders < 1 || o.Changes < 0 || o.Changes > 1000 || o.Steady <= 0 {
		return errors.New("--holders and --steady must be above zero, and --changes between 0 and 1000")
	}
	return nil
}

func main() {
	testbed.RunIfMember()
	var opts options
	parsed := kong.Parse(&opts)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, opts)
	stop()
	parsed.FatalIfErrorf(err)
}

func run(ctx context.Context, opts options) error {
	if len(opts.Shard) > 0 {
		return runShard(ctx, opts)
	}
	folder, err := os.MkdirTemp("", "baton-scale")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	if opts.TLS {
		opts.KeyFile = filepath.Join(folder, "key")
		if err := key.Generate().Save(opts.KeyFile); err != nil {
			return err
		}
	}
	members, err := testbed.New(3, folder, opts.KeyFile, os.Stderr)
	if err != nil {
		return err
	}
	defer members.Kill()
	if err := members.Start(); err != nil {
		return err
	}
	if _, err := members.AwaitServing(ctx); err != nil {
		return err
	}

	return measure(ctx, members, opts)
}

func measure(ctx context.Context, members testbed.Cluster, opts options) error {
	began := time.Now()
	holders, err := startShards(ctx, members, opts.Holders)
	defer holders.stop()
	if err != nil {
		return err
	}
	fmt.Printf("%d holders claimed their names in %.1f s\n", opts.Holders, time.Since(began).Seconds())
	config, err := members.Config()
	if err != nil {
		return err
	}
	for range opts.Watchers {
		dir, err := etcd.Open(config)
		if err != nil {
			return err
		}
		go dir.Watch(ctx, "", func([]directory.Change) {})
	}
	churn, err := startChurn(ctx, config, opts.Changes)
	if err != nil {
		return err
	}
	if err := reportSteady(ctx, members, churn.dir, opts.Steady); err != nil {
		return err
	}
	result, err := holders.verdict()
	if err != nil {
		return err
	}
	fmt.Println("so far:", result)
	switch opts.Fault {
	case "kill", "freeze":
		err = failLeader(ctx, members, opts)
	case "starve":
		err = starve(ctx, members, holders, opts)
	}
	if err != nil {
		return err
	}

	changes, changeErr := churn.stop()
	fmt.Println(changes)
	if result, err = holders.verdict(); err != nil {
		return err
	}
	fmt.Printf("%d holders, fault %s: %v\n", opts.Holders, opts.Fault, result)
	if opts.Fault == "starve" {
		result.Interrupted = result.Waiting // the freeze interrupts all of them, and all must come back
	}
	if result.Lost+result.Interrupted > 0 {
		return errors.Join(errors.New("healthy holders did not keep their leases"), changeErr)
	}
	return changeErr
}

func failLeader(ctx context.Context, members testbed.Cluster, opts options) error {
	ordered, err := members.AwaitServing(ctx)
	if err != nil {
		return err
	}
	leader := ordered[:1]
	fmt.Printf("%s %s, the leader, for %v\n", opts.Fault, leader[0].Name, downTime)
	if opts.Fault == "kill" {
		leader.Kill()
		err = errors.Join(pause(ctx, downTime), leader.Start())
	} else {
		leader.Signal(syscall.SIGSTOP)
		err = pause(ctx, downTime)
		leader.Signal(syscall.SIGCONT)
	}
	if err != nil {
		return err
	}
	began := time.Now()
	if _, err := members.AwaitServing(ctx); err != nil {
		return err
	}
	fmt.Printf("it served again after %.1f s\n", time.Since(began).Seconds())
	return pause(ctx, opts.Recovery)
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
