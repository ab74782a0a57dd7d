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
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"fernhollow.example/baton/directory/etcd/internal/testbed"
)

type options struct {
	Holders  int           `default:"10000" help:"Holders that keep their names."`
	Changes  int           `default:"50" help:"Further names that change hands each second."`
	Fault    string        `default:"kill" enum:"kill,freeze,none" help:"What happens to the leader: kill, freeze or none."`
	Steady   time.Duration `default:"15s" help:"How long to measure before the fault."`
	Recovery time.Duration `default:"15s" help:"How long to go on after the leader is back."`
	Shard    []string      `hidden:"" help:"Be one process of holders, for the members at these addresses."`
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
	members, err := testbed.New(3, folder, os.Stderr)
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
	holders, err := startShards(ctx, members.Endpoints(), opts.Holders)
	defer holders.stop()
	if err != nil {
		return err
	}
	fmt.Printf("%d holders claimed their names in %.1f s\n", opts.Holders, time.Since(began).Seconds())
	churn, err := startChurn(ctx, members.Endpoints(), opts.Changes)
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
	if opts.Fault != "none" {
		if err := failLeader(ctx, members, opts); err != nil {
			return err
		}
	}

	changes, changeErr := churn.stop()
	fmt.Println(changes)
	if result, err = holders.verdict(); err != nil {
		return err
	}
	fmt.Printf("%d holders, fault %s: %v\n", opts.Holders, opts.Fault, result)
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
