package cluster

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"fernhollow.example/baton/key"
)

// This file gives a local cluster a key of its own, which keeps the machine's other users out of it.
// Its own user never has to name the key: commands find it by the cluster's folder, or by the directory's address.

// signPatience is how long a command waits for a supervisor to say where its key is.
const signPatience = time.Second

func (h home) key() string { return h.path("key") }

// EnsureKey returns the key file of the cluster in a folder, which it makes the first time.
func EnsureKey(dir string) (string, error) {
	path, err := filepath.Abs(home(dir).key())
	if err != nil || KeyIn(dir) != "" {
		return path, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	draft := path + "." + rand.Text() // so that a power cut leaves no half of a key
	defer os.Remove(draft)
	if err := key.Generate().Save(draft); err != nil {
		return "", err
	}
	if err := os.Link(draft, path); !errors.Is(err, fs.ErrExist) { // another start may be using that one
		return path, err
	}
	return path, nil
}

// KeyIn returns the key file of the cluster in a folder, or "" if it has none of its own.
func KeyIn(dir string) string {
	if _, err := os.Stat(home(dir).key()); err != nil {
		return ""
	}
	return home(dir).key()
}

// signOf names the socket that tells where the key of a directory member is. Linux has such names for each
// network namespace, as it has ports, and they go with their process. So none is ever stale.
func signOf(member string) string {
	return "@baton-key-of-" + strings.Replace(member, "localhost", "127.0.0.1", 1)
}

// ShowKey tells [KeyAt] where the cluster's key file is, until stop is called. Only its user can read the file.
func (c *Cluster) ShowKey(path string) (stop func()) {
	var signs []net.Listener
	for _, member := range c.Endpoints() {
		if runtime.GOOS != "linux" {
			break
		}
		sign, err := net.Listen("unix", signOf(member))
		if err != nil {
			c.config.Logger.Warn("commands that name this cluster by --directory need --key", "key", path, "error", err)
			continue
		}
		signs = append(signs, sign)
		go func() {
			for asker, err := sign.Accept(); !errors.Is(err, net.ErrClosed); asker, err = sign.Accept() {
				if err != nil { // as for want of descriptors
					time.Sleep(signPatience / 10)
					continue
				}
				_, _ = io.WriteString(asker, path) // an asker that has gone needs no answer
				asker.Close()
			}
		}()
	}
	return func() {
		for _, sign := range signs {
			sign.Close()
		}
	}
}

// KeyAt returns the key file of this user's local cluster that has a directory member at an address, or "".
func KeyAt(member string) string {
	sign, err := net.DialTimeout("unix", signOf(member), signPatience)
	if err != nil {
		return ""
	}
	defer sign.Close()
	_ = sign.SetDeadline(time.Now().Add(signPatience)) // it is open
	path, _ := io.ReadAll(io.LimitReader(sign, 4096))  // what is cut short names no file
	// Any user can put up a sign, but must not have our nodes take a key that it knows.
	if info, err := os.Lstat(string(path)); err != nil || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return ""
	}
	return string(path)
}
