package cluster

import (
	"context"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
)

// serves is the end of a script that holds its name until SIGTERM, and then leaves in good order.
const serves = `sleep 120 3>&- & trap 'kill -9 $!; exit 0' TERM; printf x >&3; wait`

// patiently bounds what would otherwise hang.
func patiently(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// awaitProcess returns the slot's first process that is not one of the known.
func awaitProcess(t *testing.T, c *Cluster, s *slot, known *process) *process {
	t.Helper()
	for ctx := patiently(t); sleep(ctx, pollInterval) == nil; {
		for _, p := range c.running(s) {
			if p != known {
				return p
			}
		}
	}
	t.Fatalf("%s gets no new process", s.name)
	return nil
}

func TestOneCrashDoesNotStopAScale(t *testing.T) {
	c, _ := scripted(t, `[ "$3" = fake/r1/s0 ] && mkdir "$0.crashed" && exit 3; `+serves)
	c.config.Restart = false
	if err := c.Scale(patiently(t), 200); err == nil || !strings.Contains(err.Error(), "fake/r1/s0") {
		t.Errorf("the first scale gave %v", err)
	}
	if len(c.running(c.replicaSlots(199, 200)[0])) != 1 {
		t.Error("the last stage was not started")
	}
	must(t, c.Drain(patiently(t), "fake/r2/s0"))
	must(t, c.Scale(patiently(t), 200))
	if slots := c.replicaSlots(1, 3); len(c.running(slots[0])) != 1 || len(c.running(slots[1])) != 0 {
		t.Error("the second scale must start the stage that crashed, and leave the drained one")
	}
	must(t, c.Scale(patiently(t), 0))
}

func TestAScaleCallsOffOneThatIsStuck(t *testing.T) {
	c, _ := scripted(t, "exec sleep 600")
	stuck, ctx := make(chan error), patiently(t)
	go func() { stuck <- c.Scale(ctx, 2) }()
	awaitProcess(t, c, c.replicaSlots(1, 2)[0], nil)
	must(t, c.Scale(ctx, 1))
	if err := <-stuck; err == nil || ctx.Err() != nil {
		t.Errorf("the stuck scale gave %v", err)
	}
}

func TestAFailedMoveLeavesTheHolderInCharge(t *testing.T) {
	for _, code := range []string{"0", "3"} { // called off, or crashed
		c, s := scripted(t, `echo "$2"; [ "$2" = --replace ] && exit `+code+"; "+serves)
		must(t, c.Start(t.Context(), s.name))
		holder := c.running(s)[0]
		if c.Move(t.Context(), s.name) == nil {
			t.Fatal("the move succeeded")
		}
		time.Sleep(3 * shortestBackoff) // for a retry to show
		holder.signal(syscall.SIGKILL)
		must(t, awaitProcess(t, c, s, holder).awaitReady(patiently(t)))
		must(t, c.Drain(patiently(t), s.name))
		if log, _ := os.ReadFile(c.home.log(s.name)); string(log) != "--name\n--replace\n--name\n" {
			t.Errorf("after exit code %s, the processes were %q", code, log)
		}
	}
}

func TestAHolderThatLeavesForANewcomerThatCrashedIsReplaced(t *testing.T) {
	c, s := scripted(t, `[ "$2" = --replace ] && exit 3; `+serves)
	must(t, c.Start(t.Context(), s.name))
	holder := c.running(s)[0]
	if c.Move(t.Context(), s.name) == nil {
		t.Fatal("the move succeeded")
	}
	holder.signal(syscall.SIGTERM) // it ends the drain that the newcomer asked for
	must(t, awaitProcess(t, c, s, holder).awaitReady(patiently(t)))
	must(t, c.Drain(patiently(t), s.name))
}

func TestACrashDuringAMoveThatIsCalledOffIsRepaired(t *testing.T) {
	c, s := scripted(t, `[ "$2" = --replace ] && { until [ -e "$0.off" ]; do sleep 0.02; done; exit 0; }; `+serves)
	must(t, c.Start(t.Context(), s.name))
	holder, moved := c.running(s)[0], make(chan error)
	go func() { moved <- c.Move(t.Context(), s.name) }()
	newcomer := awaitProcess(t, c, s, holder)
	holder.signal(syscall.SIGKILL)
	<-holder.exited
	must(t, os.WriteFile(c.config.Program+".off", nil, 0o600))
	if <-moved == nil {
		t.Error("the move succeeded")
	}
	must(t, awaitProcess(t, c, s, newcomer).awaitReady(patiently(t)))
	must(t, c.Drain(patiently(t), s.name))
}

func TestADrainCallsOffAMoveAndWaitsForTheHolder(t *testing.T) {
	c, s := scripted(t, `[ "$2" = --replace ] && exec sleep 600; sleep 120 3>&- & trap 'sleep 0.3; kill -9 $!; exit 0' TERM; printf x >&3; wait`)
	must(t, c.Start(t.Context(), s.name))
	holder := c.running(s)[0]
	go func() { _ = c.Move(t.Context(), s.name) }() // it is called off
	awaitProcess(t, c, s, holder)
	must(t, c.Drain(patiently(t), s.name))
	if left := c.running(s); len(left) > 0 {
		t.Errorf("pid %d still runs", left[0].pid())
	}
}

func TestAFrozenProcessIsKilledWhenItsDrainIsOverdue(t *testing.T) {
	for command, end := range map[string]func(context.Context, *Cluster) error{
		"drain": func(ctx context.Context, c *Cluster) error { return c.Drain(ctx, "fake/r0/s0") },
		"scale": func(ctx context.Context, c *Cluster) error { return c.Scale(ctx, 0) },
	} {
		c, s := scripted(t, `trap '' TERM; printf x >&3; exec sleep 600`)
		c.config.DrainLimit = 50 * time.Millisecond
		must(t, c.Start(t.Context(), s.name))
		c.running(s)[0].signal(syscall.SIGSTOP)
		if err := end(patiently(t), c); err == nil || !strings.Contains(err.Error(), "was killed") || len(c.running(s)) > 0 {
			t.Errorf("%s gave %v", command, err)
		}
	}
}
