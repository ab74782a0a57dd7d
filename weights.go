package baton

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/protocol/roster"
	"fernhollow.example/baton/model"
)

// A model with no Spec.Settings says that nothing but its code decides its output. Peers trust each
// other's state, so this file keeps such a stage out of a cluster where that claim proves untrue.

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

const settingsAdvice = "set Spec.Settings to something that changes with the weights, such as their digest"

// describeWeights puts what stands in for a model's missing Settings into the stage's record.
func (p *process) describeWeights(spec model.Spec, sample string) error {
	if spec.Settings != "" {
		return nil
	}
	program, err := programDigest()
	if err != nil {
		return fmt.Errorf("cannot identify the model by its program (%w): %s", err, settingsAdvice)
	}
	p.info.Program, p.info.Sample = program, sample
	return nil
}

// checkWeights returns an error if a peer has the stage's spec, and may have other weights.
func (p *process) checkWeights(ctx context.Context, spec model.Spec) error {
	if spec.Settings != "" {
		return nil
	}
	holders, err := firstView(ctx, p.config.Directory, spec.Name+"/")
	if err != nil {
		return err
	}
	ours := p.info
	for _, holder := range holders {
		switch theirs, _ := roster.Decode(holder.Record); {
		case theirs.Role != roster.Stage || theirs.Model != ours.Model || theirs.Protocol != ours.Protocol || theirs.Stage != ours.Stage:
		case theirs.Program != ours.Program:
			return fmt.Errorf("%s is another build of this program, and may have other weights: %s", holder.Name, settingsAdvice)
		case theirs.Sample != ours.Sample && theirs.Sample != "" && ours.Sample != "":
			return fmt.Errorf("%s has other weights, since it computes something else from the same input: %s", holder.Name, settingsAdvice)
		}
	}
	return nil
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
