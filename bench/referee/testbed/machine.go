package testbed

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
)

// Role is what a process or a machine does in a cluster.
type Role int

// The roles. Each has a subnet of its own.
const (
	Stage Role = iota
	Gateway
	Directory
)

// Command is the baton command that runs a node of the role.
func (r Role) Command() string {
	return [...]string{Stage: "stage", Gateway: "gateway", Directory: "directory"}[r]
}

// Subnet covers all of the role's machines.
func (r Role) Subnet() string { return fmt.Sprintf("10.0.%d.0/24", r+1) }

// A Machine is a network namespace that runs processes of one role.
type Machine struct {
	Role Role
	// Index counts among those of its role, up to 250.
	Index int
	// Cores are those that its processes may use. None means all.
	Cores []int
	// Cable joins it to the switch, and so to other machines and to clients.
	Cable Cable
	// Off is for whoever cuts its power.
	Off atomic.Bool

	used      atomic.Bool             // by a directory member
	namespace atomic.Pointer[os.File] // the only thing but its processes that keeps the namespace alive
}

// Name is the machine's name, and that of its port on the switch.
func (m *Machine) Name() string {
	return fmt.Sprintf("%s%d", [...]string{Stage: "m", Gateway: "gw", Directory: "dir"}[m.Role], m.Index)
}

// Address is its IP address.
func (m *Machine) Address() string { return fmt.Sprintf("10.0.%d.%d", m.Role+1, m.Index+1) }

// Disk is the folder for what it stores, within the site's.
func (m *Machine) Disk() string { return m.Name() }

func (m *Machine) hardwareAddress() string {
	return fmt.Sprintf("02:00:00:00:%02x:%02x", int(m.Role+1), m.Index+1)
}

// Tool is [Tool] on the machine.
func (m *Machine) Tool(input string, line ...string) (string, error) {
	return Tool(input, m.enter(line...)...)
}

// enter returns a command line that runs a program on the machine, without changing the pid.
func (m *Machine) enter(program ...string) []string {
	line := []string{"nsenter", fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), m.namespace.Load().Fd())}
	if len(m.Cores) > 0 {
		line = append(line, "taskset", "-c", CoreList(m.Cores))
	}
	return append(line, program...)
}

// CoreList spells cores as taskset takes them.
func CoreList(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}
