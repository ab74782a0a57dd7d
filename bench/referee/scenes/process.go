package scenes

import (
	"context"
	"sync/atomic"
	"syscall"
	"time"

	"referee/testbed"
)

type process struct {
	*testbed.Process
	name     string
	expected atomic.Bool // the script has asked it to end
}

// watch reports a process that ends unasked.
func (s *scene) watch(name string, started *testbed.Process) *process {
	p := &process{Process: started, name: name}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.processes = append(s.processes, p)
	s.watchers.Go(func() {
		<-p.Exited
		s.expect("recovers", p.expected.Load(), "%s exited unasked (%v)", name, p.Err)
	})
	return p
}

func (p *process) signal(sig syscall.Signal) {
	if sig != syscall.SIGSTOP && sig != syscall.SIGCONT {
		p.expected.Store(true)
	}
	p.Signal(sig)
}

func (p *process) kill() {
	p.signal(syscall.SIGKILL)
	<-p.Exited
}

// awaitExit holds a process to exiting 0 within a limit.
func (s *scene) awaitExit(p *process, limit time.Duration, why string) {
	if p.EndsWithin(limit) {
		s.expect("commands", p.Err == nil, "%s ended with %v after %s", p.name, p.Err, why)
		return
	}
	s.expect("commands", false, "%s was still running %v after %s", p.name, limit, why)
	p.kill()
}

const commandLimit = time.Minute

// run runs one of the operator's commands, and returns its standard output.
func (s *scene) run(line ...string) (string, error) {
	return s.site.Run(context.Background(), commandLimit, line...)
}

// operate runs a command that must succeed.
func (s *scene) operate(args ...string) {
	_, err := s.run(append([]string{s.baton}, args...)...)
	s.expect("commands", err == nil, "%v", err)
}
