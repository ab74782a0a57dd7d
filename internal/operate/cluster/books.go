package cluster

import (
	"context"
	"errors"
	"io"

	"fernhollow.example/baton/internal/operate/books"
)

// clearBooks lets the stages write their books of answers anew. Between two runs of a local cluster,
// people change their engine and seldom its settings.
func (c *Cluster) clearBooks(ctx context.Context) {
	directory, err := c.openDirectory()
	if err != nil {
		return // the gateways fail for the same cause, and name it
	}
	defer directory.Close()
	stages, err := books.Running(ctx, directory, "", nil)
	if err == nil {
		err = books.ClearAll(ctx, directory, stages, io.Discard)
	}
	if err != nil && !errors.Is(err, books.ErrNoStage) && ctx.Err() == nil {
		c.config.Logger.Warn("stages are held to the last run's books of answers", "error", err)
	}
}
