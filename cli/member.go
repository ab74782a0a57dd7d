package cli

import (
	"fmt"
	"io"

	"fernhollow.example/baton/directory/etcd/member"
)

type memberCommand struct {
	Order   member.Order `arg:"" enum:"move,reset" help:"With \"move\", the member takes its name's seat from the address that has it. With \"reset\", it forgets its data and who the members were; if most members are reset, every node claims its name again."`
	DataDir string       `default:"baton-directory" type:"path" help:"The member's data folder."`
}

func (c *memberCommand) Run(stdout io.Writer) error {
	if err := c.Order.Give(c.DataDir); err != nil {
		return err
	}
	when := "now, or at its next start"
	if c.Order == member.Move {
		when += ", if its address is new"
	} else {
		when += ", unless it is serving"
	}
	_, err := fmt.Fprintf(stdout, "The member in %s will %s %s. \"baton status\" shows when it serves.\n", c.DataDir, c.Order, when)
	return err
}
