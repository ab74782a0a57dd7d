package testbed

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A cable with a delay is two tap devices with this process between them, since a kernel may lack netem.

const (
	frameBytes     = 66 << 10 // a segment that the kernel has not yet split, with its headers
	framesInFlight = 16384    // beyond these, the tap's own queue fills, and then drops
)

// delayedPort is what `ip -batch` needs to join the switch to the namespace of pid through such a cable.
func (m *Machine) delayedPort(pid int) (string, error) {
	outer, err := openTap(m.Name())
	if err != nil {
		return "", err
	}
	inner, err := openTap(m.Name() + "i")
	if err != nil {
		return "", errors.Join(err, unix.Close(outer))
	}
	go carry(outer, inner, 0)
	go carry(inner, outer, m.Cable.Delay)
	return fmt.Sprintf("link set %[1]s txqueuelen 10000 master switch up\nlink set %[1]si txqueuelen 10000 address %[2]s netns %[3]d name eth0\n",
		m.Name(), m.hardwareAddress(), pid), nil
}

func openTap(name string) (int, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	tap, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("a delay needs /dev/net/tun: %w", err)
	}
	if err = unix.IoctlIfreq(tap, unix.TUNSETIFF, request); err == nil {
		err = unix.IoctlSetInt(tap, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
	}
	if err != nil {
		return 0, errors.Join(err, unix.Close(tap))
	}
	return tap, nil
}

type frame struct {
	data [frameBytes]byte
	size int
	due  time.Time
}

var frames = sync.Pool{New: func() any { return new(frame) }}

// carry passes frames from one tap to the other, until the first is deleted.
func carry(from, to int, delay time.Duration) {
	deliver := func(f *frame) {
		if wait := time.Until(f.due); wait > 0 {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(wait))), nil) // Go's timers can be a millisecond late
		}
		_, _ = unix.Write(to, f.data[:f.size]) // a network may lose a frame
		frames.Put(f)
	}
	line := make(chan *frame, framesInFlight)
	defer close(line)
	go func() {
		for f := range line {
			deliver(f)
		}
	}()
	for {
		f := frames.Get().(*frame)
		size, err := unix.Read(from, f.data[:])
		f.size, f.due = size, time.Now().Add(delay)
		switch {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return
		case delay == 0:
			deliver(f)
		default:
			line <- f
		}
	}
}
