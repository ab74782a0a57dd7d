package process

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/model"
)

// A model with no Spec.Settings says that nothing but its code decides its output. Peers trust each
// other's state, so this file keeps such a stage out of a cluster that runs another build.

// programDigest identifies the running executable.
var programDigest = sync.OnceValues(func() (string, error) {
	path, err := os.Executable()
	if runtime.GOOS == "linux" { // a newer program may have taken that path
		path, err = "/proc/self/exe", nil
	}
	if err != nil {
		return "", err
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	digest := sha256.New()
	_, err = io.Copy(digest, file)
	return hex.EncodeToString(digest.Sum(nil)[:8]), err
})

// rejoinTime is how long after a newcomer the first of the stages that ran before a wipe has its name again.
const rejoinTime = 4 * time.Second

const settingsAdvice = "set Spec.Settings to something that changes with the weights, such as their digest"

// GuardWeights puts what stands in for a model's missing Settings into the stage's record, and compares
// it with the other stages', now and at every claim.
func (p *Process) GuardWeights(ctx context.Context, spec model.Spec) error {
	if spec.Settings != "" {
		return nil
	}
	program, err := programDigest()
	if err != nil {
		return fmt.Errorf("cannot identify the model by its program (%w): %s", err, settingsAdvice)
	}
	p.Info.Program = program
	p.Config.Directory = weighedDirectory{p.Config.Directory, p, p.Info}
	early, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	if err := checkWeights(early, p.Config.Directory, p.Info); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return ctx.Err() // with no directory, gateways keep the builds apart
}

// checkWeights returns an error if a stage in the directory has the same spec as ours, and may have other weights.
func checkWeights(ctx context.Context, d directory.Directory, ours roster.Info) error {
	holders, err := firstView(ctx, d, ours.ModelName+"/")
	if err != nil {
		return err
	}
	for _, holder := range holders {
		theirs, _ := roster.Decode(holder.Record)
		// One that is gone may only be cut off, but then gateways keep the builds apart.
		if holder.Gone || theirs.Role != roster.Stage || theirs.Model != ours.Model || theirs.Protocol != ours.Protocol {
			continue
		}
		if theirs.Program != ours.Program {
			return fmt.Errorf("%s is another build of the program, and may have other weights: %s", holder.Name, settingsAdvice)
		}
	}
	return nil
}

// weighedDirectory checks a stage's weights at each of its claims. Another build may have started at the
// same moment, or while the stage had no name. Gateways keep the two apart until the check is done.
type weighedDirectory struct {
	directory.Directory
	process *Process
	ours    roster.Info
}

// Unwrap lets the node ask which cluster it is of.
func (d weighedDirectory) Unwrap() directory.Directory { return d.Directory }

func (d weighedDirectory) Claim(ctx context.Context, record directory.Record) (directory.Lease, error) {
	lease, err := d.Directory.Claim(ctx, record)
	if err != nil {
		return nil, err
	}
	// A wipe erases who was there first. So a stage that returns from one gives newcomers the time to make way.
	switch present := lease.Record().Epoch.Incarnation; d.process.Node.Incarnation() {
	case present:
	case 0:
		go d.checkAfter(rejoinTime, present)
	default:
		go d.checkAfter(2*rejoinTime, present)
		return lease, nil
	}
	if err := checkWeights(ctx, d.Directory, d.ours); err != nil {
		_ = lease.Release(ctx) // or else it expires
		d.process.Node.Stop(err)
		return nil, err
	}
	return lease, nil
}

// checkAfter checks once more, unless another wipe has come first.
func (d weighedDirectory) checkAfter(wait time.Duration, incarnation uint64) {
	ctx := d.process.Node.Context()
	select {
	case <-time.After(wait):
	case <-ctx.Done():
		return
	}
	if d.process.Node.Incarnation() != incarnation {
		return
	}
	if err := checkWeights(ctx, d.Directory, d.ours); err != nil {
		d.process.Node.LeaveFor(ctx, err)
	}
}

// firstView lists the names under a prefix. Unlike List, it waits out an outage of the directory.
func firstView(ctx context.Context, d directory.Directory, prefix string) ([]directory.Change, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	views := make(chan []directory.Change, 1)
	go d.Watch(ctx, prefix, func(changes []directory.Change) {
		select {
		case views <- slices.Clone(changes):
		default:
		}
	})
	select {
	case view := <-views:
		return view, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
