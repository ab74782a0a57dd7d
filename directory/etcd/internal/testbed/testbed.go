// Package testbed runs directory members as processes on loopback, for fault tests and benchmarks.
// The members are copies of the calling program, which must call [RunIfMember] first of all.
package testbed

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/member"
	"fernhollow.example/baton/internal/sys/tuning"
	"fernhollow.example/baton/internal/verify/freeze"
	"fernhollow.example/baton/key"
)

const configVariable = "BATON_TESTBED_MEMBER"

// RunIfMember runs a member and exits, if this process was started as one.
func RunIfMember() {
	text := os.Getenv(configVariable)
	if text == "" {
		return
	}
	if err := runMember(text); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// settings are the parts of [member.Config] that can be sent to a process.
type settings struct {
	Name, DataDir, ClientAddress, PeerAddress string
	Peers                                     map[string]string
	KeyFile                                   string
	Descriptors                               uint64 // the process's limit, unless it is zero
	NewCluster                                bool   // for the next start only
}

func runMember(text string) error {
	tuning.Member.Apply()
	var s settings
	if err := json.Unmarshal([]byte(text), &s); err != nil {
		return err
	}
	if s.Descriptors > 0 {
		if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: s.Descriptors, Max: s.Descriptors}); err != nil {
			return err
		}
	}
	secure, err := TLS(s.KeyFile)
	if err != nil {
		return err
	}
	running, err := member.Start(context.Background(), member.Config{
		Name: s.Name, DataDir: s.DataDir, ClientAddress: s.ClientAddress, PeerAddress: s.PeerAddress, Peers: s.Peers,
		NewCluster: s.NewCluster, TLS: secure, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)).With("member", s.Name),
	})
	if err != nil {
		return err
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // until the parent closes it, or dies
		_ = running.Close()                  // Wait reports the error
	}()
	return running.Wait()
}

// TLS returns the settings for a key file, or nil if none is named.
func TLS(keyFile string) (*tls.Config, error) {
	if keyFile == "" {
		return nil, nil
	}
	secret, err := key.Load(keyFile)
	if err != nil {
		return nil, err
	}
	return secret.TLS(), nil
}

// Cluster is a directory's members.
type Cluster []*Member

// Member is one member, running or not.
type Member struct {
	settings
	log     io.Writer
	process *exec.Cmd
	stdin   io.Closer
}

// New lays out a cluster under a folder, and starts nothing. With a key file, it uses TLS.
func New(size int, folder, keyFile string, log io.Writer) (Cluster, error) {
	var cluster Cluster
	peers := map[string]string{}
	for i := range size {
		client, clientErr := FreeAddress()
		peer, peerErr := FreeAddress()
		if err := errors.Join(clientErr, peerErr); err != nil {
			return nil, err
		}
		name := fmt.Sprint("directory/", i)
		peers[name] = peer
		cluster = append(cluster, &Member{settings: settings{name, filepath.Join(folder, name), client, peer, peers, keyFile, 0, true}, log: log})
	}
	return cluster, nil
}

// Endpoints returns the members' client addresses.
func (c Cluster) Endpoints() []string {
	var addresses []string
	for _, m := range c {
		addresses = append(addresses, m.ClientAddress)
	}
	return addresses
}

// Config returns what a client needs to reach the members.
func (c Cluster) Config() (etcd.Config, error) {
	secure, err := TLS(c[0].KeyFile)
	return etcd.Config{Endpoints: c.Endpoints(), TLS: secure}, err
}

// Start starts the members.
func (c Cluster) Start() error {
	var err error
	for _, m := range c {
		err = errors.Join(err, m.start())
	}
	return err
}

func (m *Member) start() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	config, err := json.Marshal(m.settings)
	if err != nil {
		return err
	}
	process := exec.CommandContext(context.Background(), program)
	process.Env = append(os.Environ(), configVariable+"="+string(config))
	process.Stderr = m.log
	if m.stdin, err = process.StdinPipe(); err != nil {
		return err
	}
	ports.Lock()
	defer ports.Unlock()
	if err := process.Start(); err != nil {
		return err
	}
	m.process, m.NewCluster = process, false
	return nil
}

// Signal signals the members that are running.
func (c Cluster) Signal(signal syscall.Signal) {
	for _, m := range c {
		running := m.process != nil && m.process.Process.Signal(signal) == nil
		if running && signal == syscall.SIGSTOP {
			_ = freeze.Process(m.process.Process.Pid) // it may have exited since
		}
	}
}

// Kill ends the members at once, as a crash would.
func (c Cluster) Kill() {
	c.Signal(syscall.SIGKILL)
	_ = c.Stop() // it reports the signal
}

// Stop has the members close, and returns how they exited.
func (c Cluster) Stop() error {
	var err error
	for _, m := range c {
		if m.process != nil {
			err = errors.Join(err, m.stdin.Close(), m.process.Wait())
			m.process = nil
		}
	}
	return err
}

// PID returns the id of a running member's process.
func (m *Member) PID() int { return m.process.Process.Pid }

// AwaitServing waits until all of these members serve, and returns them with the leader first.
func (c Cluster) AwaitServing(ctx context.Context) (_ Cluster, err error) {
	config, err := c.Config()
	if err != nil {
		return nil, err
	}
	dir, err := etcd.Open(config)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, dir.Close()) }()
	for ; ; time.Sleep(20 * time.Millisecond) {
		statuses, err := dir.Members(ctx)
		var leader, followers Cluster
		for _, m := range c {
			i := slices.IndexFunc(statuses, func(s etcd.MemberStatus) bool { return s.Name == m.Name && s.Address == m.ClientAddress && s.Serving })
			if i >= 0 && statuses[i].Leader {
				leader = append(leader, m)
			} else if i >= 0 {
				followers = append(followers, m)
			}
		}
		if len(leader) == 1 && len(followers) == len(c)-1 {
			return append(leader, followers...), nil
		}
		if ctx.Err() != nil {
			return nil, errors.Join(fmt.Errorf("not all members serve: %+v", statuses), err)
		}
	}
}
