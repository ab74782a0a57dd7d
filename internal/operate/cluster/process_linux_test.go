package cluster

import (
	"syscall"
	"testing"
)

func TestStartReplacesAKilledStageThatIsSlowToGo(t *testing.T) {
	// The first process has a child that keeps the lifeline open, as a thread that waits for the disk does.
	c, s := scripted(t, `if mkdir "$0.first"; then sleep 120 & fi; `+serves)
	c.config.Restart = false
	must(t, c.Start(patiently(t), s.name))
	old := c.running(s)[0]
	defer func() { must(t, syscall.Kill(-old.pid(), syscall.SIGKILL)) }()
	if c.Start(patiently(t), s.name) == nil {
		t.Fatal("a live process was replaced")
	}
	must(t, syscall.Kill(old.pid(), syscall.SIGKILL))
	must(t, c.Start(patiently(t), s.name))
	if count := len(c.running(s)); count != 2 {
		t.Errorf("the name has %d processes, want the dying one and the new one", count)
	}
	c.retire(s)
}
