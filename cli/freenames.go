package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
)

type freeNamesCommand struct {
	Yes bool `env:"-" help:"Free them. This is your word that every stage and gateway that does not reach the directory has stopped. Otherwise a name can have two holders."`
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
	call, verb := directory.Reserved, "reserved"
	if c.Yes {
		call, verb = directory.FreeReserved, "freed"
	}
	names, closed, err := call(ctx)
	if err != nil {
		return err
	}
	if closed {
		names = append(names, "every name from before the directory lost its data")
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
