package testbed

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// A Cable limits what a machine can send, and receive, each second. The zero Cable has no limit.
type Cable struct {
	Mbit int
	// Packets limits small packets too, as a cloud's network card does. It needs Mbit.
	Packets int
	// Delay is added to all that the machine sends.
	Delay time.Duration
}

// Validate says why the kernel could not make the cable.
func (c Cable) Validate() error {
	if c.Mbit < 0 || c.Packets < 0 || c.Packets > 0 && (c.leastBytes() < 1 || c.leastBytes() > math.MaxUint16) {
		return errors.New("a cable's packets need its mbit, at 1 to 65,535 bytes for each")
	}
	return nil
}

// leastBytes is what any packet costs, however small it is.
func (c Cable) leastBytes() int { return c.Mbit * 1e6 / 8 / c.Packets }

// queue is what `tc -batch` needs for one direction: a plain queue of 50 ms, in which tokens wait behind copies.
func (c Cable) queue(device string) string {
	bucket := fmt.Sprintf("qdisc add dev %s root handle 1: tbf rate %dmbit burst 256kb latency 50ms", device, c.Mbit)
	if c.Packets == 0 {
		return bucket + "\n"
	}
	return fmt.Sprintf("%s mpu %d\nqdisc add dev %s parent 1:1 pfifo limit %d\n", bucket, c.leastBytes(), device, max(c.Packets/20, 1))
}
