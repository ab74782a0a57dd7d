package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/verify/freeze"
)

func TestUpKeepsRunningItsOwnProgramOnceTheFileIsReplaced(t *testing.T) {
	begin(t)
	dir, installed := t.TempDir(), filepath.Join(t.TempDir(), "baton")
	must(t, os.Link(programPath, installed))
	d := backgroundProgram(t, installed, slices.Concat([]string{"up", "--dir", dir, "--port=0", "--replicas=1", "--directories=1"}, modelFlags)...)
	d.awaitOutput("curl")
	must(t, os.Remove(installed))
	must(t, os.WriteFile(installed, []byte("#!/bin/sh\necho another release; exit 1"), 0o700))
	observer{t, []string{"--dir", dir}}.run("move", stageName(0, 0))
	d.signal(syscall.SIGTERM)
	d.awaitExit(0)
}

func TestAHangupWhileTheEngineStartsEndsNothing(t *testing.T) {
	begin(t)
	for _, command := range [][]string{{"stage", "--stage=0"}, {"gateway", "--http=127.0.0.1:0"}} {
		mark := filepath.Join(t.TempDir(), "starting")
		d := background(t, append(command, "--directory=127.0.0.1:1", "--engine", fmt.Sprintf("touch %q; sleep 600", mark))...)
		eventually(t, func() error {
			_, err := os.Stat(mark)
			return err
		})
		d.signal(syscall.SIGHUP)
		d.signal(syscall.SIGTERM)
		d.awaitExit(0)
	}
}

func TestUpFollowsAChangeOfKey(t *testing.T) {
	begin(t)
	keys := t.TempDir()
	succeeds(t, "keygen", filepath.Join(keys, "old"))
	succeeds(t, "keygen", filepath.Join(keys, "new"))
	file, next := filepath.Join(keys, "old"), readText(t, keys, "new")
	_, cluster := up(t, t.TempDir(), "--key", file, "--replicas=0")
	must(t, os.WriteFile(file, []byte(next), 0o600))
	cluster.run("drain", "directory/0")
	cluster.run("start", "directory/0")
	cluster.awaitState("directory/0", status.Serving)
}

func TestStartReturnsOnceAMemberServes(t *testing.T) {
	begin(t)
	_, cluster := up(t, t.TempDir(), "--directories=3", "--replicas=0")
	cluster.run("drain", "directory/1")
	cluster.run("start", "directory/1")
	if member := cluster.status().Directories[1]; member.State != status.Serving {
		t.Errorf("the member is %+v", member)
	}
}

func TestAHolderThatOutlivedAFailedMoveCanBeStopped(t *testing.T) {
	begin(t)
	d, cluster := up(t, t.TempDir(), "--replicas=1", "--directories=1", "--lease=5s")
	holder := cluster.awaitState(stageName(0, 0), status.Serving)
	must(t, freeze.Process(holder.PID)) // so that it does not leave for the newcomer
	background(t, append([]string{"move", holder.Name}, cluster.flags...)...)
	newcomer := cluster.awaitRow("a newcomer", func(p status.Process) bool { return p.Name == holder.Name && p.PID != holder.PID })
	must(t, syscall.Kill(newcomer.PID, syscall.SIGKILL))
	must(t, syscall.Kill(holder.PID, syscall.SIGCONT))
	d.awaitOutput("the holder stays")
	must(t, syscall.Kill(holder.PID, syscall.SIGTERM))
	cluster.awaitState(holder.Name, status.Gone)
	time.Sleep(time.Second) // for a restart to show
	cluster.awaitState(holder.Name, status.Gone)
}
