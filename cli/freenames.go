package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"fernhollow.example/baton/directory/etcd"
)

// firstStartTimeout is how long new members have to find each other.
const firstStartTimeout = 30 * time.Second

type freeNamesCommand struct {
	Yes        bool `env:"-" xor:"word" help:"Free them. This is your word that every stage and gateway that does not reach the directory has stopped. Otherwise a name can have two holders."`
	FirstStart bool `env:"-" xor:"word" help:"Your word that this cluster is new, so that its nodes get their names. It waits for the directory, and frees no name that is known to have had a holder."`
	targetFlags
}

func (c *freeNamesCommand) Run(ctx context.Context, stdout io.Writer) error {
	if c.isLocal() {
		return errors.New("give --directory: a local cluster frees its names whenever it starts")
	}
	directory, err := c.connect()
	if err != nil {
		return err
	}
	defer directory.Close()
	if c.FirstStart {
		return confirmFirstStart(ctx, directory, stdout)
	}
	call, verb := directory.Reserved, "reserved"
	if c.Yes {
		call, verb = directory.FreeReserved, "freed"
	}
	names, closed, err := call(ctx)
	if err != nil {
		return err
	}
	if closed {
		names = append(names, "every name that the directory may have forgotten")
	}
	for _, name := range names {
		fmt.Fprintf(stdout, "%s: %s\n", verb, name)
	}
	if len(names) == 0 {
		fmt.Fprintln(stdout, "No name is reserved.")
	} else if !c.Yes {
		fmt.Fprintln(stdout, "If their holders have stopped, and are not just cut off, run this again with --yes.")
	}
	return nil
}

func confirmFirstStart(ctx context.Context, directory *etcd.Directory, stdout io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, firstStartTimeout)
	defer cancel()
	if err := directory.ConfirmFirstStart(ctx); err != nil {
		return err
	}
	_, err := fmt.Fprintln(stdout, "The first start is confirmed.")
	return err
}
