package testbed

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

const (
	// Clients is this process's address.
	Clients = "10.0.0.1"
	// Everywhere covers the clients and every machine.
	Everywhere = "10.0.0.0/16"

	clientsHardwareAddress = "02:00:00:00:00:01"
)

// A Network is a switch between machines and this process's clients. The switch and its packet filter
// are in this process's namespace. No namespace has a name, so the kernel removes them all with the
// last process, however the run ends.
type Network struct {
	machines []*Machine
	filters  atomic.Int64
}

// CheckHost says why this computer cannot stand in for machines.
func CheckHost() error {
	if os.Geteuid() != 0 {
		return errors.New("machines need root, to make network namespaces")
	}
	for _, program := range []string{"ip", "ss", "nft", "nsenter", "nice", "taskset"} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("machines need iproute2, nftables and util-linux: %w", err)
		}
	}
	return nil
}

// NewNetwork makes the switch, and plugs in the machines. This process must have a new network namespace.
func NewNetwork(machines []*Machine) (*Network, error) {
	links, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(links, func(link net.Interface) bool { return link.Flags&net.FlagUp != 0 }) {
		return nil, errors.New("this network namespace is in use, so machines cannot be made in it")
	}
	n := &Network{machines: machines}
	_, err = Tool(fmt.Sprintf(`link add switch up type bridge
link add clients up master switch type veth peer name eth0 address %s
`, clientsHardwareAddress)+n.hostSetup(Clients), "ip", "-batch", "-")
	for _, m := range machines {
		if err == nil {
			err = n.PlugIn(m)
		}
	}
	return n, err
}

// hostSetup is what `ip -batch` needs to put a namespace on the network. Neighbours are permanent,
// because all namespaces of a computer share one small table of learned ones.
func (n *Network) hostSetup(address string) string {
	var lines strings.Builder
	fmt.Fprintf(&lines, "link set lo up\naddress add %s/16 dev eth0\nlink set eth0 up\n", address)
	const neighbour = "neighbour replace %s lladdr %s dev eth0 nud permanent\n"
	fmt.Fprintf(&lines, neighbour, Clients, clientsHardwareAddress)
	for _, m := range n.machines {
		fmt.Fprintf(&lines, neighbour, m.Address(), m.hardwareAddress())
	}
	return lines.String()
}

// PlugIn gives a machine a new namespace. Like a machine that has just booted, it knows no connection.
func (n *Network) PlugIn(m *Machine) error {
	if old := m.namespace.Load(); old != nil {
		defer old.Close()
		if _, err := Tool("", "ip", "link", "delete", m.Name()); err != nil {
			return err
		}
	}
	founder := Tied(context.Background(), "sleep", "60")
	founder.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	if err := founder.Start(); err != nil {
		return err
	}
	defer func() { _, _ = founder.Process.Kill(), founder.Wait() }()
	namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", founder.Process.Pid))
	if err != nil {
		return err
	}
	m.namespace.Store(namespace)
	port := fmt.Sprintf("link add %s up master switch type veth peer name eth0 address %s netns %d\n", m.Name(), m.hardwareAddress(), founder.Process.Pid)
	if m.Cable.Delay > 0 {
		if port, err = m.delayedPort(founder.Process.Pid); err != nil {
			return err
		}
	}
	if _, err := Tool(port, "ip", "-batch", "-"); err != nil {
		return err
	}
	if _, err := m.Tool(n.hostSetup(m.Address()), "ip", "-batch", "-"); err != nil || m.Cable.Mbit == 0 {
		return err
	}
	_, inward := Tool(m.Cable.queue(m.Name()), "tc", "-batch", "-")
	_, outward := m.Tool(m.Cable.queue("eth0"), "tc", "-batch", "-")
	return errors.Join(inward, outward)
}

// Drop has the switch lose the packets that match, until heal is called. A sender's own filter would tell it of the loss.
func (n *Network) Drop(rules []string) (heal func() error, err error) {
	table := fmt.Sprint("fault", n.filters.Add(1))
	_, err = Tool(fmt.Sprintf("table bridge %s {\nchain forward {\ntype filter hook forward priority 0\n%s drop\n}\n}\n",
		table, strings.Join(rules, " drop\n")), "nft", "-f", "-")
	return func() error {
		_, err := Tool("", "nft", "delete", "table", "bridge", table)
		return err
	}, err
}

// Direction says which of a victim's packets a cut loses.
type Direction int

// The directions.
const (
	BothWays Direction = iota
	Outward
	Inward
)

// Cut matches the packets between victims and others, which is a subnet or [Addresses]. Victims still reach each other.
func Cut(victims []*Machine, others string, d Direction) []string {
	outward := fmt.Sprintf("ip saddr %s ip daddr != %[1]s ip daddr %s", Addresses(victims), others)
	inward := fmt.Sprintf("ip daddr %s ip saddr != %[1]s ip saddr %s", Addresses(victims), others)
	return map[Direction][]string{BothWays: {outward, inward}, Outward: {outward}, Inward: {inward}}[d]
}

// Silence matches every packet to or from the victims.
func Silence(victims []*Machine) []string {
	return []string{"ip saddr " + Addresses(victims), "ip daddr " + Addresses(victims)}
}

// Loss matches a percentage of the packets that the victims send.
func Loss(victims []*Machine, percent float64) []string {
	return []string{fmt.Sprintf("ip saddr %s numgen random mod 10000 <= %.0f", Addresses(victims), max(percent*100-1, 0))}
}

// Addresses spells machines as a set for the packet filter.
func Addresses(machines []*Machine) string {
	var addresses []string
	for _, m := range machines {
		addresses = append(addresses, m.Address())
	}
	return "{ " + strings.Join(addresses, ", ") + " }"
}
