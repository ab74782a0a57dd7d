package main

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/directory/etcd/member"
	"fernhollow.example/baton/endpoint/call"
	"fernhollow.example/baton/examples/internal/othermodule"
	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/key"
)

func TestCountsEachCallOnceThroughMovesAndKills(t *testing.T) {
	program, dir := othermodule.Build(t), t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var ports cluster.Ports
	defer ports.Release()
	port := must(ports.Choose(2))
	secret, keyFile, address := key.Generate(), filepath.Join(dir, "key"), fmt.Sprint("127.0.0.1:", port)
	must(0, secret.Save(keyFile))
	directory := must(member.Start(ctx, member.Config{
		Name: "only", DataDir: filepath.Join(dir, "data"), ClientAddress: address, PeerAddress: fmt.Sprint("127.0.0.1:", port+1),
		TLS: secret.TLS(), Logger: slog.New(slog.DiscardHandler),
	}))
	defer directory.Close()
	start := func(args ...string) (command *exec.Cmd, ask func() (line string, ok bool)) {
		command = exec.CommandContext(ctx, program, append([]string{keyFile, address}, args...)...)
		command.Stderr = t.Output()
		input, lines := must(command.StdinPipe()), bufio.NewScanner(must(command.StdoutPipe()))
		must(0, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
		return command, func() (string, bool) {
			_, _ = fmt.Fprintln(input)
			ok := lines.Scan()
			return lines.Text(), ok
		}
	}

	var adders sync.WaitGroup
	var counts sync.Map
	var calls atomic.Int64
	var stop atomic.Bool
	for range 8 {
		_, add := start("add", "-")
		adders.Go(func() {
			for !stop.Load() {
				count, ok := add()
				if _, seen := counts.LoadOrStore(count, true); !ok || seen {
					t.Errorf("an adder has failed, or got the count %q a second time", count)
					return
				}
				calls.Add(1)
			}
		})
	}
	holder, serving := start("serve", filepath.Join(dir, "ids"))
	serving()
	move, kill := syscall.SIGTERM, syscall.SIGKILL
	for _, signal := range []syscall.Signal{move, move, kill, move, kill, move, move} {
		spare, serving := start("serve", filepath.Join(dir, "ids"))
		for enough := calls.Load() + 200; calls.Load() < enough && !t.Failed(); {
			time.Sleep(time.Millisecond)
		}
		began := time.Now()
		must(0, holder.Process.Signal(signal))
		serving()
		t.Logf("%v: the spare serves after %v", signal, time.Since(began))
		holder = spare
	}
	stop.Store(true)
	adders.Wait()
	for count := range calls.Load() {
		if _, seen := counts.Load(fmt.Sprint(count + 1)); !seen {
			t.Fatalf("none of %d calls got the count %d", calls.Load(), count+1)
		}
	}
}

func TestAReplacedHoldersWritesChangeNoCount(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ids")
	start := func() *counter {
		c := &counter{file: must(os.OpenFile(path, os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o600)), counts: map[string]int{}}
		t.Cleanup(func() { _ = c.file.Close() })
		must(0, c.Restore(nil))
		return c
	}
	add := func(c *counter, id string) string { return string(must(c.Handle(t.Context(), call.Request{ID: id}))) }
	frozen, next := start(), start()
	got := map[string]string{"a": add(next, "a")}
	add(frozen, "a")
	add(frozen, "b")
	got["c"] = add(next, "c")
	got["b"] = add(next, "b")
	got["d"] = "4"
	last := start()
	for id, want := range got {
		if count := add(last, id); count != want {
			t.Errorf("after a crash, %s has the count %s, want %s", id, count, want)
		}
	}
}
