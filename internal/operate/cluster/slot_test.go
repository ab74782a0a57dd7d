package cluster

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/roster"
)

// scripted returns a supervisor of one stage, whose program is a shell script.
func scripted(t *testing.T, script string) (*Cluster, *slot) {
	t.Helper()
	dir := t.TempDir()
	program := filepath.Join(dir, "program")
	must(t, os.WriteFile(program, []byte("#!/bin/sh\n"+script), 0o700))
	c := &Cluster{
		config: Config{Program: program, Model: "fake", Stages: 1, Restart: true, Logger: slog.New(slog.DiscardHandler)},
		home:   home(dir), slots: map[string]*slot{}, replicas: 1,
	}
	c.ctx, c.cancel = context.WithCancelCause(t.Context())
	release, err := c.home.occupy()
	must(t, err)
	t.Cleanup(release)
	t.Cleanup(c.Close)
	return c, c.replicaSlots(0, 1)[0]
}

func TestCrashLoopBacksOffUntilADrainEndsIt(t *testing.T) {
	c, s := scripted(t, "echo out of luck; exit 3")
	crashes := func() int {
		log, _ := os.ReadFile(c.home.log(s.name))
		return strings.Count(string(log), "\n")
	}
	began := time.Now()
	if err := c.Start(t.Context(), s.name); err == nil || !strings.Contains(err.Error(), "exit status 3") || !strings.HasSuffix(err.Error(), "out of luck") {
		t.Errorf("start gave %v", err)
	}
	for crashes() < 5 {
		if time.Since(began) > time.Minute {
			t.Fatal("the stage is not restarted")
		}
		time.Sleep(pollInterval)
	}
	if took, least := time.Since(began), (1+2+4+8)*shortestBackoff/2; took < least {
		t.Errorf("four restarts took %v, want at least %v", took, least)
	}

	_ = c.Drain(t.Context(), s.name) // it may find no process
	before := crashes()
	c.tasks.Wait()
	if crashes() != before {
		t.Error("a drained stage was restarted")
	}
}

func TestMoveWaitsForTheNewcomerAndThenEndsTheOldHolder(t *testing.T) {
	c, s := scripted(t, `echo "$2"; printf x >&3; exec sleep 600`)
	must(t, c.Start(t.Context(), s.name))
	old := c.running(s)[0]
	must(t, c.Move(t.Context(), s.name))
	must(t, awaitExit(t.Context(), []*process{old}))
	log, _ := os.ReadFile(c.home.log(s.name))
	if now := c.running(s); len(now) != 1 || now[0] == old || string(log) != "--name\n--replace\n" {
		t.Errorf("%d processes run, and they logged %q", len(now), log)
	}
}

func TestAStopLetsAGatewaySaveItsRecords(t *testing.T) {
	c, s := scripted(t, `printf x >&3; sleep 2; echo saved`)
	s.role, c.config.SaveTime = roster.Gateway, time.Minute
	must(t, c.Start(patiently(t), s.name))
	c.Close()
	if said := lastLine(c.home.log(s.name)); string(said) != "saved" {
		t.Errorf("its last words are %q", said)
	}
}
