package chronicle

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
)

// A gateway that crashes may have no other to see it. So each rewrites a small file while it runs,
// and removes it when it leaves in good order. The next to start in the folder finds the rest.

const (
	pulseSuffix   = ".pulse"
	pulseInterval = 250 * time.Millisecond
	// pulseTimeout is the age at which a pulse has stopped. It is less than a successor waits for the name.
	pulseTimeout = time.Second
)

type pulse struct {
	Subject
	Epoch   directory.Epoch `json:"epoch"`
	Streams int             `json:"streams"`
}

// Pulse writes a gateway's pulse until ctx ends, and then removes it. It must come after the first
// Apply or RecallIncarnation. gateway gives its present name and the number of its streams.
func (c *Chronicle) Pulse(ctx context.Context, dir, host string, gateway func() (name string, streams int)) {
	path := filepath.Join(dir, fmt.Sprint(c.clusterPrefix(), time.Now().UnixNano(), "-", os.Getpid(), pulseSuffix))
	defer os.Remove(path)
	c.findStoppedPulses(dir, time.Now())
	// A gateway that has just given up its name gets the time to remove its pulse.
	go func() {
		for ticks := time.Tick(pulseTimeout); ; {
			if <-ticks; ctx.Err() != nil || !c.findStoppedPulses(dir, time.Now()) {
				return
			}
		}
	}()
	for ticks := time.Tick(pulseInterval); ctx.Err() == nil; {
		name, streams := gateway()
		_ = c.writePulse(path, Subject{Name: name, Host: host}, streams) // Keep warns of a bad disk
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// writePulse overwrites in place, so that the file is never empty. Readers ignore what is left of a longer one.
func (c *Chronicle) writePulse(path string, gateway Subject, streams int) error {
	epoch := c.tenant(gateway.Name).Epoch // a guest has none
	gateway.Name = jury.RealName(gateway.Name)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	return json.NewEncoder(file).Encode(pulse{gateway, epoch, streams})
}

// findStoppedPulses records the loss of each gateway whose pulse and lease have both ended. It reports whether
// some lease has yet to: after an outage of the directory, only the pulse has the time of the crash.
func (c *Chronicle) findStoppedPulses(dir string, now time.Time) (awaitsLease bool) {
	files, _ := os.ReadDir(dir) // Keep warns of a bad disk
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), c.clusterPrefix()) || !strings.HasSuffix(file.Name(), pulseSuffix) {
			continue
		}
		path := filepath.Join(dir, file.Name())
		last, at, err := readPulse(path)
		if err != nil || now.Sub(at) < pulseTimeout {
			continue
		}
		if holder := c.tenant(last.Name); holder.Name != "" && holder.Epoch == last.Epoch && !holder.departed() {
			awaitsLease = true
			continue
		}
		last.Term = last.Epoch.Number
		if c.knowsOfCuts(last.Subject, at) {
			last.Streams = 0
		}
		c.Merge(Excerpt{Events: []Event{{
			Gateway: last.Name, Kind: GatewayLost, Began: at.UnixMilli(), Ended: at.UnixMilli(),
			Subjects: []Subject{last.Subject}, Cost: Cost{Cut: last.Streams},
		}}}, now)
		_ = os.Remove(path) // if it stays, it gives the same event the next time
	}
	return awaitsLease
}

func readPulse(path string) (last pulse, at time.Time, err error) {
	file, err := os.Open(path)
	if err != nil {
		return last, at, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return last, at, err
	}
	err = json.NewDecoder(file).Decode(&last)
	return last, info.ModTime(), err
}

func (c *Chronicle) knowsOfCuts(gateway Subject, since time.Time) bool {
	return slices.ContainsFunc(c.allEvents(), func(e Event) bool {
		return e.Kind == GatewayLost && e.Cost.Cut > 0 && slices.ContainsFunc(e.Subjects, gateway.mayBe) && e.Ended >= since.UnixMilli()
	})
}
