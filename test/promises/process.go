package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

type process struct {
	name     string
	cmd      *exec.Cmd
	exited   chan struct{}
	expected atomic.Bool // the script has asked it to end
}

// launch starts a long-lived process, and reports it if it ends unasked.
func (s *scene) launch(name string, cmd *exec.Cmd) *process {
	log, err := os.OpenFile(strings.ReplaceAll(name, "/", "-")+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	s.must(err)
	defer log.Close()
	cmd.Env, cmd.Stdout, cmd.Stderr = s.env, log, log
	s.must(cmd.Start())
	p := &process{name: name, cmd: cmd, exited: make(chan struct{})}
	s.mu.Lock()
	s.processes = append(s.processes, p)
	s.mu.Unlock()
	go func() {
		err := cmd.Wait()
		s.bury(cmd.Process.Pid)
		s.expect("recovers", p.expected.Load(), "%s exited unasked (%v)", name, err)
		close(p.exited)
	}()
	return p
}

// bury notes a process that status may still show, until its lease ends.
func (s *scene) bury(pid int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dead[pid] = true
}

func (p *process) signal(sig syscall.Signal) {
	if sig != syscall.SIGSTOP && sig != syscall.SIGCONT {
		p.expected.Store(true)
	}
	_ = p.cmd.Process.Signal(sig) // launch reports a process that is already gone
}

func (p *process) kill() {
	p.signal(syscall.SIGKILL)
	<-p.exited
}

// awaitExit holds a process to exiting 0 within a limit.
func (s *scene) awaitExit(p *process, limit time.Duration, why string) {
	select {
	case <-p.exited:
		s.expect("commands", p.cmd.ProcessState.Success(), "%s ended with %v after %s", p.name, p.cmd.ProcessState, why)
	case <-time.After(limit):
		s.expect("commands", false, "%s was still running %v after %s", p.name, limit, why)
		p.kill()
	}
}

// run runs one of the operator's commands, and returns its standard output.
func (s *scene) run(binary string, args ...string) (string, error) {
	var out, complaints bytes.Buffer
	cmd := tied(append([]string{binary}, args...)...)
	cmd.Env, cmd.Stdout, cmd.Stderr = s.env, &out, &complaints
	s.must(cmd.Start())
	defer time.AfterFunc(time.Minute, func() { _ = cmd.Process.Kill() }).Stop()
	if err := cmd.Wait(); err != nil {
		return out.String(), fmt.Errorf("baton %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(complaints.Bytes()))
	}
	return out.String(), nil
}

// operate runs a command that must succeed.
func (s *scene) operate(args ...string) {
	_, err := s.run(s.baton, args...)
	s.expect("commands", err == nil, "%v", err)
}
