package cli

import (
	"context"
	"fmt"
	"io"

	"fernhollow.example/baton/model/modeltest"
)

type modeltestCommand struct {
	modelFlags `group:"model"`
}

func (c *modeltestCommand) Run(ctx context.Context, stdout io.Writer) error {
	m, err := c.load()
	if err != nil {
		return err
	}
	verdict := make(chan error, 1)
	go func() { verdict <- modeltest.Check(m) }()
	select {
	case err = <-verdict:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if err != nil {
		return fmt.Errorf("the model %q fails: %w", c.Model, err)
	}
	kind := "exact"
	if c.spec.Inexact {
		kind = "inexact"
	}
	_, err = fmt.Fprintf(stdout, "The model %q passes, as an %s model of %d stages.\n", c.Model, kind, c.Stages)
	return err
}
