package cluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
)

// Chosen ports lie below the ephemeral ranges of Linux and macOS, so no outgoing connection takes
// one while its node is down.
const (
	lowestPort  = 20000
	highestPort = 32767
)

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// Ports reserves TCP ports on loopback for processes that may come and go. It marks a port as
// taken by holding the UDP port of the same number, which other clusters respect.
type Ports struct{ marks []io.Closer }

// Choose reserves count free ports in a row, and returns the first.
func (p *Ports) Choose(count int) (first int, err error) {
	for range 200 {
		first = lowestPort + rand.IntN(highestPort-lowestPort-count)
		if err = p.reserve(first, count); err == nil {
			return first, nil
		}
	}
	return 0, fmt.Errorf("no %d free ports between %d and %d: %w", count, lowestPort, highestPort, err)
}

// reserve takes all of the ports or none.
func (p *Ports) reserve(first, count int) error {
	var taken Ports
	for port := first; port < first+count; port++ {
		mark, err := net.ListenPacket("udp", loopback(port))
		if err == nil {
			taken.marks = append(taken.marks, mark)
			err = checkFree(port)
		}
		if err != nil {
			taken.Release()
			return err
		}
	}
	p.marks = append(p.marks, taken.marks...)
	return nil
}

// insist reserves ports that the user chose. Only a TCP listener is in their way.
func (p *Ports) insist(first, count int) error {
	for port := first; port < first+count; port++ {
		if p.reserve(port, 1) == nil {
			continue
		}
		if err := checkFree(port); err != nil {
			return fmt.Errorf("cannot use port %d for a gateway (choose another with --port): %w", port, errors.Unwrap(err))
		}
	}
	return nil
}

// Release gives up every port.
func (p *Ports) Release() {
	for _, mark := range p.marks {
		mark.Close()
	}
	p.marks = nil
}

func checkFree(port int) error {
	listener, err := net.Listen("tcp", loopback(port))
	if err != nil {
		return err
	}
	return listener.Close()
}
