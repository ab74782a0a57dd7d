package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"fernhollow.example/baton/internal/sys/wholefile"
)

// home is a cluster's folder:
//
//	lock                  held by the supervisor
//	control/socket        where the supervisor takes commands, from its own user only
//	control/program/      the program that the nodes run
//	logs/NAME.log         the output of every process that has had the name
//	history/              where requests ran, written by all the gateways
//	key                   the cluster's key, unless it is given one
//	operator-token        opens the live page, in that case
//	directory/ports.json  the members' ports, which their data depends on
//	directory/N/          a member's data
type home string

func (h home) path(parts ...string) string {
	return filepath.Join(append([]string{string(h)}, parts...)...)
}

func (h home) socket() string { return h.path("control", "socket") }

// HistoryDir returns where the gateways of the cluster in a folder keep their history.
func HistoryDir(dir string) string { return home(dir).path("history") }

func (h home) log(name string) string {
	return h.path("logs", strings.ReplaceAll(name, "/", "-")+".log")
}

// occupy prepares the folder, and keeps other supervisors out of it until release is called.
func (h home) occupy() (release func(), err error) {
	for _, folder := range []string{"control", "logs"} {
		if err := os.MkdirAll(h.path(folder), 0o700); err != nil {
			return nil, err
		}
	}
	if err := os.Chmod(h.path("control"), 0o700); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(h.path("lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("another cluster is running in %s (stop it, or choose another folder with --dir)", h)
		}
		return nil, fmt.Errorf("lock %s: %w", h, err)
	}
	return func() {
		_ = syscall.Flock(int(lock.Fd()), syscall.LOCK_UN) // a child that is being started may share the file
		lock.Close()
	}, nil
}

// pinProgram returns a path that goes on naming the running program once an upgrade has replaced its
// file. Nodes of another release might be of no use to the rest. It keeps the name that ps shows.
func (h home) pinProgram(program string) (string, error) {
	pinned := h.path("control", "program", filepath.Base(program))
	if err := os.MkdirAll(filepath.Dir(pinned), 0o700); err != nil {
		return "", err
	}
	_ = os.Remove(pinned) // left by an earlier run; pin reports any other trouble
	return pinned, pin(pinned)
}

// memberPorts are the directory's ports: two for each member, in a row.
type memberPorts struct {
	First   int `json:"first"`
	Members int `json:"members"`
}

func (m memberPorts) client(member int) string { return loopback(m.First + 2*member) }
func (m memberPorts) peer(member int) string   { return loopback(m.First + 2*member + 1) }

// has reports whether an address, as a user writes it, is that of a member.
func (m memberPorts) has(address string) bool {
	for member := range m.Members {
		if client := m.client(member); address == client || address == strings.Replace(client, "127.0.0.1", "localhost", 1) {
			return true
		}
	}
	return false
}

func (h home) portsFile() string { return h.path("directory", "ports.json") }

func (h home) savedPorts() (ports memberPorts, err error) {
	saved, err := os.ReadFile(h.portsFile())
	if err == nil {
		err = json.Unmarshal(saved, &ports)
	}
	return ports, err
}

// directoryPorts reserves the ports of the directory that last ran here. If they are taken, or the
// number of members differs, it starts a new directory, whose epochs have a new incarnation.
func (h home) directoryPorts(ports *Ports, members int) (memberPorts, error) {
	file := h.portsFile()
	if old, err := h.savedPorts(); err == nil {
		if old.Members == members && ports.reserve(old.First, 2*members) == nil {
			return old, nil
		}
		for member := range old.Members {
			if err := os.RemoveAll(h.path(memberName(member))); err != nil {
				return memberPorts{}, err
			}
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return memberPorts{}, fmt.Errorf("%s cannot be read; delete its folder to start a new directory: %w", file, err)
	}
	first, err := ports.Choose(2 * members)
	if err != nil {
		return memberPorts{}, err
	}
	if err := os.MkdirAll(filepath.Dir(file), 0o700); err != nil {
		return memberPorts{}, err
	}
	chosen := memberPorts{First: first, Members: members}
	saved, _ := json.Marshal(chosen) // plain fields cannot fail
	return chosen, wholefile.Replace(file, file+".new", saved)
}
