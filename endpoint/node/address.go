package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"time"
)

const (
	// maxDialErrors bounds the addresses whose failures are remembered.
	maxDialErrors = 4096
	// noAnswerAfter is how long a dial must have lasted for giving up on it to count as a failure.
	noAnswerAfter = 500 * time.Millisecond
	maxHostBytes  = 253
)

// Causes of failed dials, besides the transport's own.
var (
	ErrNoAnswer = errors.New("it does not answer")
	ErrLoopback = errors.New("it advertises a loopback address, which other machines cannot reach")
)

// advertised returns the address that peers dial, given what the user chose and where the node listens.
func advertised(advertise, bound string) (string, error) {
	boundHost, boundPort, err := net.SplitHostPort(bound)
	if advertise == "" {
		if net.ParseIP(boundHost).IsUnspecified() {
			return "", fmt.Errorf("peers cannot dial %s: give an address to advertise", bound)
		}
		return bound, nil
	}
	host, port, splitErr := net.SplitHostPort(advertise)
	if splitErr != nil {
		host, port, splitErr = strings.TrimSuffix(strings.TrimPrefix(advertise, "["), "]"), boundPort, err
	}
	if port == "0" {
		port = boundPort
	}
	if _, err := strconv.ParseUint(port, 10, 16); err != nil || splitErr != nil || !isDialable(host) {
		return "", fmt.Errorf("cannot advertise %q: want a host or HOST:PORT that peers can dial, such as 10.0.0.4 or [fd00::4]:7000", advertise)
	}
	return net.JoinHostPort(host, port), nil
}

func isDialable(host string) bool {
	if ip, err := netip.ParseAddr(host); err == nil {
		return !ip.IsUnspecified()
	}
	return host != "" && len(host) <= maxHostBytes && !strings.ContainsAny(host, ":/[], \t\r\n\"'")
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// Misleads reports whether a host may mean one machine here, and another at the node with some address.
func (n *Node) Misleads(host, peerAddress string) bool {
	own, _, _ := net.SplitHostPort(n.address)
	peer, _, err := net.SplitHostPort(peerAddress)
	apart := err == nil && peer != own && !isLoopback(peerAddress)
	return apart && (isLoopback(net.JoinHostPort(host, "0")) || !isDialable(host))
}

// DialError returns why the latest dial of an address failed, or nil if it did not. It must be
// called under the node's lock, as a machine's methods are.
func (n *Node) DialError(address string) error { return n.dialErrors[address] }

// noteDial records the outcome of a dial, under the node's lock.
func (n *Node) noteDial(address string, err error, took time.Duration) {
	switch cancelled := errors.Is(err, context.Canceled); {
	case err == nil:
		delete(n.dialErrors, address)
		return
	case cancelled && took < noAnswerAfter:
		return
	case cancelled, errors.Is(err, context.DeadlineExceeded):
		err = ErrNoAnswer
	}
	if isLoopback(address) && !isLoopback(n.address) {
		err = fmt.Errorf("%w: %w", ErrLoopback, err)
	}
	if n.dialErrors[address] == nil && len(n.dialErrors) >= maxDialErrors {
		clear(n.dialErrors) // most are of processes long gone, and the others will fail again
	}
	n.dialErrors[address] = err
}
