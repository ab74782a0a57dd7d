package testbed

import (
	"errors"
	"fmt"
	"net"
	"sync"
)

// Ports come from below the range that the kernel gives to outgoing connections, one of which
// could otherwise take a member's port while it is down.
const firstPort, lastPort, blockSize = 12000, 20000, 100

// ports is also locked while a process starts, since for a moment that has a copy of every listener.
var ports = struct {
	sync.Mutex
	next     int
	reserved []net.Listener // on the first port of each block, to keep other test programs out of it
}{next: firstPort}

// FreeAddress returns a loopback address that nothing listens on, and never the same one twice.
func FreeAddress() (string, error) {
	ports.Lock()
	defer ports.Unlock()
	for ports.next < lastPort {
		address, startsBlock := fmt.Sprint("127.0.0.1:", ports.next), ports.next%blockSize == 0
		ports.next++
		switch listener, err := net.Listen("tcp", address); {
		case startsBlock && err == nil:
			ports.reserved = append(ports.reserved, listener)
		case startsBlock:
			ports.next += blockSize - 1
		case err == nil:
			return address, listener.Close()
		}
	}
	return "", errors.New("no port is free")
}
