package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/internal/operate/status"
)

// The control socket carries one JSON request and one JSON reply for each connection.
type (
	request struct {
		Command  string `json:"command"`
		Name     string `json:"name,omitempty"`
		Replicas int    `json:"replicas,omitempty"`
	}
	reply struct {
		Error    string        `json:"error,omitempty"`
		NoQuorum bool          `json:"no_quorum,omitempty"` // the error is an etcd.ErrNoQuorum
		Status   status.Report `json:"status,omitzero"`
	}
)

const (
	maxRequestBytes = 4096
	requestTime     = 10 * time.Second // for a client to send its request
	statusTime      = 5 * time.Second  // for the supervisor to answer, if it is not frozen
)

func (c *Cluster) serveControl() error {
	socket := c.home.socket()
	_ = os.Remove(socket) // left by a supervisor that was killed; Listen reports any other trouble
	listener, err := atSocket(socket, func(address *net.UnixAddr) (*net.UnixListener, error) {
		return net.ListenUnix("unix", address)
	})
	if err != nil {
		return fmt.Errorf("open the control socket: %w", err)
	}
	listener.SetUnlinkOnClose(false)
	c.undo = append(c.undo, func() {
		listener.Close()
		os.Remove(socket)
	})
	go func() {
		for {
			if conn, err := listener.Accept(); err == nil {
				go c.answer(conn)
			} else if sleep(c.ctx, pollInterval) != nil {
				return
			}
		}
	}()
	return nil
}

// answer carries out one request, to its end even if the client hangs up.
func (c *Cluster) answer(conn net.Conn) {
	defer conn.Close()
	var asked request
	var answer reply
	_ = conn.SetReadDeadline(time.Now().Add(requestTime))
	err := json.NewDecoder(io.LimitReader(conn, maxRequestBytes)).Decode(&asked)
	switch {
	case err != nil:
		err = fmt.Errorf("unreadable request: %w", err)
	case asked.Command == "status":
		answer.Status, err = c.Status(c.ctx)
	case asked.Command == "start":
		err = c.Start(c.ctx, asked.Name)
	case asked.Command == "move":
		err = c.Move(c.ctx, asked.Name)
	case asked.Command == "drain":
		err = c.Drain(c.ctx, asked.Name)
	case asked.Command == "scale":
		err = c.Scale(c.ctx, asked.Replicas)
	default:
		err = fmt.Errorf("unknown command %q", asked.Command)
	}
	if err != nil {
		answer.Error, answer.NoQuorum = err.Error(), errors.Is(err, etcd.ErrNoQuorum)
	}
	_ = json.NewEncoder(conn).Encode(answer) // the client may have left
}

// Remote is the cluster that another process runs in a folder. Its methods are those of [Cluster].
type Remote struct{ Dir string }

// Status calls [Cluster.Status].
func (r Remote) Status(ctx context.Context) (status.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTime)
	defer cancel()
	var answer reply
	err := r.call(ctx, request{Command: "status"}, &answer)
	return answer.Status, err
}

// Start calls [Cluster.Start].
func (r Remote) Start(ctx context.Context, name string) error {
	return r.call(ctx, request{Command: "start", Name: name}, &reply{})
}

// Move calls [Cluster.Move].
func (r Remote) Move(ctx context.Context, name string) error {
	return r.call(ctx, request{Command: "move", Name: name}, &reply{})
}

// Drain calls [Cluster.Drain].
func (r Remote) Drain(ctx context.Context, name string) error {
	return r.call(ctx, request{Command: "drain", Name: name}, &reply{})
}

// Scale calls [Cluster.Scale].
func (r Remote) Scale(ctx context.Context, replicas int) error {
	return r.call(ctx, request{Command: "scale", Replicas: replicas}, &reply{})
}

// RunsApartFrom reports whether a cluster runs in the folder, and has none of these members.
func (r Remote) RunsApartFrom(endpoints []string) bool {
	conn, err := r.dial()
	if err != nil {
		return false
	}
	conn.Close()
	members, _ := home(r.Dir).savedPorts() // with none known, it is taken for another
	return !slices.ContainsFunc(endpoints, members.has)
}

func (r Remote) dial() (*net.UnixConn, error) {
	dir, err := filepath.Abs(r.Dir)
	if err != nil {
		return nil, err
	}
	conn, err := atSocket(home(dir).socket(), func(address *net.UnixAddr) (*net.UnixConn, error) {
		return net.DialUnix("unix", nil, address)
	})
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, fmt.Errorf("no cluster is running in %s (start one with \"baton up\", or give its --dir; status, drain and trace find any other cluster by --directory)", dir)
	}
	return conn, err
}

func (r Remote) call(ctx context.Context, asked request, answer *reply) error {
	conn, err := r.dial()
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err = json.NewEncoder(conn).Encode(asked); err == nil {
		err = json.NewDecoder(conn).Decode(answer)
	}
	switch {
	case err != nil:
		return fmt.Errorf("no answer from the cluster in %s: %w", r.Dir, cmp.Or(context.Cause(ctx), err))
	case answer.NoQuorum:
		return fmt.Errorf("%w%s", etcd.ErrNoQuorum, strings.TrimPrefix(answer.Error, etcd.ErrNoQuorum.Error()))
	case answer.Error != "":
		return errors.New(answer.Error)
	}
	return nil
}

// atSocket calls open with an address for the socket at an absolute path. An address has room for
// only about 100 bytes, so a longer path is reached through a short-lived symbolic link.
func atSocket[T any](path string, open func(*net.UnixAddr) (*T, error)) (*T, error) {
	if len(path) >= len(syscall.RawSockaddrUnix{}.Path) {
		private, err := os.MkdirTemp("/tmp", "baton-") // $TMPDIR may be long too
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(private)
		link := filepath.Join(private, "link")
		if err := os.Symlink(filepath.Dir(path), link); err != nil {
			return nil, err
		}
		path = filepath.Join(link, filepath.Base(path))
	}
	return open(&net.UnixAddr{Net: "unix", Name: path})
}
