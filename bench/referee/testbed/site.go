// Package testbed starts baton's processes, on this machine or on machines that are network
// namespaces, and breaks the network between them. It knows only what docs/guides/deploy.md tells an operator.
package testbed

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A Site is the folder and the settings that a cluster's processes and commands share.
type Site struct {
	// Dir is where they run. It gets their logs.
	Dir string
	Env []string
	// APIKey is what clients must send, once [Site.Secure] has run.
	APIKey string
}

// Secure gives the cluster a key and an API key, which it needs beyond loopback.
func (s *Site) Secure(baton string) error {
	if _, err := s.Run(context.Background(), time.Minute, baton, "keygen", "key"); err != nil {
		return err
	}
	s.APIKey = NewAPIKey()
	s.Env = append(s.Env, "BATON_KEY=key", "BATON_API_KEYS=api-keys")
	return os.WriteFile(filepath.Join(s.Dir, "api-keys"), []byte(s.APIKey+"\n"), 0o600)
}

// UseDirectory tells later nodes and commands of the directory's members, which are named directory/0 and up.
func (s *Site) UseDirectory(members []*Machine) {
	var clients, peers []string
	for i, m := range members {
		clients = append(clients, m.Address()+":2379")
		peers = append(peers, fmt.Sprintf("directory/%d=%s:2380", i, m.Address()))
	}
	s.Env = append(s.Env, "BATON_DIRECTORY="+strings.Join(clients, ","), "BATON_PEERS="+strings.Join(peers, ","))
}

// StartNode starts a process of the machine's role there, with the given flags and the machine's addresses.
func (s *Site) StartNode(log, baton string, m *Machine, flags ...string) (*Process, error) {
	place := []string{"--listen", m.Address() + ":0"}
	if m.Role == Directory {
		place = []string{"--listen", m.Address() + ":2379", "--peer-listen", m.Address() + ":2380", "--data-dir", m.Disk()}
	}
	var word []string // a variable, since earlier releases lack the flag
	if m.Role == Directory && !m.used.Swap(true) {
		word = []string{"env", "BATON_NEW_CLUSTER=true"}
	}
	return s.Launch(log, m.enter(slices.Concat(word, []string{baton, m.Role.Command()}, place, flags)...)...)
}

// A Process is one that [Site.Launch] started.
type Process struct {
	PID int
	// Exited is closed when it has ended, and Err is then nil only if it exited 0.
	Exited chan struct{}
	Err    error

	handle *os.Process
}

// Launch starts a long-lived process, and adds its output to the named log.
func (s *Site) Launch(log string, line ...string) (*Process, error) {
	file, err := os.OpenFile(filepath.Join(s.Dir, log+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	cmd := Tied(context.Background(), line...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = s.Dir, s.Env, file, file
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{PID: cmd.Process.Pid, Exited: make(chan struct{}), handle: cmd.Process}
	go func() {
		p.Err = cmd.Wait()
		close(p.Exited)
	}()
	return p, nil
}

// Signal does nothing to a process that has ended.
func (p *Process) Signal(sig syscall.Signal) { _ = p.handle.Signal(sig) }

// Kill returns once the process has ended.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.Exited
}

// EndsWithin waits for the process, and reports whether it has ended.
func (p *Process) EndsWithin(limit time.Duration) bool {
	select {
	case <-p.Exited:
		return true
	case <-time.After(limit):
		return false
	}
}

// Run runs one of the operator's commands, and returns its standard output.
func (s *Site) Run(ctx context.Context, limit time.Duration, line ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	cmd := Tied(ctx, line...)
	cmd.Dir, cmd.Env, cmd.WaitDelay = s.Dir, s.Env, time.Second
	return output(cmd)
}

// Tied makes a command that dies with this process, whatever kills that, and that a terminal's Ctrl-C does not reach.
func Tied(ctx context.Context, line ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, line[0], line[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return cmd
}

// Tool runs a system program on the given input, and returns its standard output.
func Tool(input string, line ...string) (string, error) {
	cmd := Tied(context.Background(), line...)
	cmd.Stdin = strings.NewReader(input)
	return output(cmd)
}

func output(cmd *exec.Cmd) (string, error) {
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s %s: %w: %s", filepath.Base(cmd.Args[0]), strings.Join(cmd.Args[1:], " "), err, bytes.TrimSpace(complaints.Bytes()))
	}
	return string(out), err
}

// NewAPIKey returns a key that needs no setting in a key file.
func NewAPIKey() string { return hex.EncodeToString([]byte(rand.Text())) }
