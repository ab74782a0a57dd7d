package member

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Order is an operator's word to a member that stays out.
type Order string

const (
	// Move has the member take its name's seat from whatever address has it. That needs a quorum, and loses nothing.
	Move Order = "move"
	// Reset has the member forget its data and who the members were. It then joins any directory that serves.
	// If most members are reset, they found a new one, in which every name must be claimed again. One that serves ignores it.
	Reset Order = "reset"
)

// Give leaves an order in the data folder of a member. The member carries it out once: now if it runs, or else
// at its next start. An order needs no network, since a member that stays out may reach nobody.
func (o Order) Give(dataDir string) error {
	if lock, err := os.Stat(filepath.Join(dataDir, lockFile)); errors.Is(err, os.ErrNotExist) || err == nil && lock.IsDir() {
		return fmt.Errorf("no directory member has run in %s: start it first, and give its --data-dir", dataDir)
	}
	if err := os.WriteFile(filepath.Join(dataDir, o.file()), nil, 0o600); err != nil {
		return err
	}
	return flush(dataDir)
}

func (o Order) file() string { return "order-" + string(o) }

// command returns what an operator types to give an order.
func (d *disk) command(o Order) string {
	folder := d.root
	if strings.Contains(folder, " ") {
		folder = strconv.Quote(folder)
	}
	return fmt.Sprintf("`baton member %s --data-dir %s`", o, folder)
}

func (d *disk) hasOrder(o Order) bool { return d.has(o.file()) }

func (d *disk) has(file string) bool {
	_, err := os.Stat(d.path(file))
	return err == nil
}

// finish takes away an order, if there is one, so that no restart carries it out again.
func (d *disk) finish(o Order) error {
	if !d.hasOrder(o) {
		return nil
	}
	return d.remove(o.file())
}

// finishMove takes [Move] away if the folder has its seat. So an order that was given on the old
// machine by mistake does not take the seat back at that machine's next start.
func (d *disk) finishMove() error {
	if !d.standing().Voter {
		return nil
	}
	return d.finish(Move)
}

// heedReset ends a run for [Reset], unless the member serves. An operator who resets each member in turn
// would otherwise break the directory that the first reset has let them found.
func (m *Member) heedReset(ctx context.Context, server *server) error {
	if !m.disk.hasOrder(Reset) {
		return nil
	}
	if !server.serving.Load() || !server.caughtUp(ctx) {
		return errors.New("the operator has ordered a reset")
	}
	m.log.Warn("ignoring the order to reset, since this member serves")
	return m.disk.finish(Reset)
}

// reset carries out [Reset], while etcd is not running.
func (d *disk) reset() error {
	d.log.Warn("forgetting the directory, as the operator has ordered")
	d.setStanding(standing{})
	if err := d.wipe(); err != nil {
		return err
	}
	if err := d.remove(membersFile, lostSeatFile); err != nil {
		return err
	}
	return d.finish(Reset)
}
