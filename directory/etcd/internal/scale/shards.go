package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
)

// shardSize is the most holders in one process, which needs several descriptors for each.
const shardSize = 2500

// shard is a child process with a fleet. It answers each line on its input with a verdict.
type shard struct {
	process *exec.Cmd
	input   io.WriteCloser
	output  *json.Decoder
}

type shards []shard

func runShard(ctx context.Context, opts options) error {
	secure, err := testbed.TLS(opts.KeyFile)
	if err != nil {
		return err
	}
	fleet, err := startFleet(ctx, etcd.Config{Endpoints: opts.Shard, TLS: secure}, opts.Holders)
	if err != nil {
		return err
	}
	for requests := bufio.NewScanner(os.Stdin); requests.Scan() && err == nil; {
		err = json.NewEncoder(os.Stdout).Encode(fleet.verdict())
	}
	return err
}

// startShards returns the shards that it started, even with an error.
func startShards(ctx context.Context, members testbed.Cluster, holders int) (all shards, err error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	for ; holders > 0; holders -= shardSize {
		process := exec.CommandContext(ctx, program,
			"--shard", strings.Join(members.Endpoints(), ","), "--key-file", members[0].KeyFile, "--holders", fmt.Sprint(min(holders, shardSize)))
		process.Stderr = os.Stderr
		input, inputErr := process.StdinPipe()
		output, outputErr := process.StdoutPipe()
		if err := errors.Join(inputErr, outputErr, process.Start()); err != nil {
			return all, err
		}
		all = append(all, shard{process, input, json.NewDecoder(output)})
		if _, err := all.verdict(); err != nil { // it answers once its holders have their names
			return all, err
		}
	}
	return all, nil
}

func (all shards) verdict() (verdict, error) {
	sum := verdict{Least: directory.DefaultLease}
	for _, one := range all {
		var v verdict
		if _, err := fmt.Fprintln(one.input); err != nil {
			return sum, err
		}
		if err := one.output.Decode(&v); err != nil {
			return sum, fmt.Errorf("a process of holders has failed: %w", err)
		}
		sum = verdict{sum.Lost + v.Lost, sum.Interrupted + v.Interrupted, sum.Waiting + v.Waiting, min(sum.Least, v.Least)}
	}
	return sum, nil
}

func (all shards) stop() {
	for _, one := range all {
		_ = one.process.Process.Kill() // they hold nothing worth saving
		_ = one.process.Wait()
	}
}
