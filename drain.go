package baton

import (
	"context"
	"errors"
	"fmt"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/node"
)

// drainSilence is how long Drain waits for a process that has no name and does not answer.
const drainSilence = 30 * time.Second

const drainPollEvery = 50 * time.Millisecond

// Drain drains a stage or a gateway anywhere in the cluster, and returns when it has left. It returns an
// error if the drain timed out, or if the process ended without saying that its work was done.
func Drain(ctx context.Context, config Node, name string) error {
	config, err := config.withDefaults()
	if err != nil {
		return err
	}
	holder, err := config.Directory.Lookup(ctx, name)
	if err != nil {
		return fmt.Errorf("drain %s: %w", name, err)
	}
	return DrainHolder(ctx, config, holder)
}

// DrainHolder is Drain for the one process that a record describes, whoever has its name by now.
func DrainHolder(ctx context.Context, config Node, holder directory.Record) error {
	config, err := config.withDefaults()
	if err != nil {
		return err
	}
	name := holder.Name
	listening, stopListening := context.WithCancel(ctx)
	defer stopListening()
	outcome, err := node.AskToDrain(ctx, listening, config.Transport, holder)
	if err != nil {
		return err
	}
	for heardAt := time.Now(); ; {
		select {
		case err, said := <-outcome:
			if said {
				return err
			}
			outcome = nil
		case <-time.After(drainPollEvery):
		case <-ctx.Done():
			return fmt.Errorf("%s is still draining: %w", name, ctx.Err())
		}
		present, err := config.Directory.Lookup(ctx, name)
		// With no name it may only have lost its lease, and then goes on with its work.
		nameless := errors.Is(err, directory.ErrNotFound) || err == nil && present.Instance != holder.Instance
		asking, cancel := context.WithTimeout(ctx, time.Second)
		switch {
		case outcome == nil:
			outcome, err = node.AskToDrain(asking, listening, config.Transport, holder)
		case nameless:
			_, err = node.Ask(asking, config.Transport, holder, node.TopicDrain, "")
		}
		refused := asking.Err() == nil && outcome == nil
		cancel()
		if err == nil || !nameless {
			heardAt = time.Now()
		} else if len(outcome) == 0 && (refused || time.Since(heardAt) > drainSilence) {
			return fmt.Errorf("%s has gone without finishing its drain, or without saying so: %w", name, err)
		}
	}
}
