package cli

import (
	"fmt"
	"io"

	"fernhollow.example/baton/key"
)

type keygenCommand struct {
	File string `arg:"" default:"baton.key" help:"The file to write, which must not exist; baton.key unless given."`
}

func (c *keygenCommand) Run(stdout io.Writer) error {
	if err := key.Generate().Save(c.File); err != nil {
		return err
	}
	_, err := fmt.Fprintf(stdout, "Wrote %s. Copy it to every machine and give it as --key. Whoever can read it is a member of the cluster.\n", c.File)
	return err
}
