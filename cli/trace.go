package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/internal/operate/history"
)

// lookupTime is how long gateways get to search their history. A frozen one takes all of it.
const lookupTime = 5 * time.Second

type traceCommand struct {
	ID      string `arg:"" help:"The completion's id, such as cmpl-6b3cf1078f9722cd7917e402, or the X-Request-Id that its client sent."`
	JSON    bool   `help:"Print JSON, for programs: one trace for each time that the request was accepted or resumed."`
	History string `type:"path" placeholder:"DIR" help:"Also read this folder, such as the --history of a gateway that is down."`
	outageFlags
}

func (c *traceCommand) Validate() (err error) {
	if c.ID != "" {
		c.ID, err = history.ParseID(c.ID)
	}
	return err
}

func (c *traceCommand) Run(ctx context.Context, stdout io.Writer) error {
	// Gateways are asked first: a request that ends in between is then on disk, or was seen running.
	told, gaps := c.askGateways(ctx)
	if errors.Is(gaps, etcd.ErrNoQuorum) {
		var err error
		told, err = c.askKnownGateways(ctx)
		gaps = outageError(gaps, err) // it stays a gap, since there may be other gateways
	}
	traces := history.Merge(told)
	if c.History != "" {
		stored, err := history.Read(c.History, c.ID)
		traces, gaps = history.Merge(traces, stored), errors.Join(gaps, err)
	}
	if c.isLocal() {
		if stored, err := history.Read(cluster.HistoryDir(c.Dir), c.ID); !errors.Is(err, fs.ErrNotExist) {
			traces, gaps = history.Merge(traces, stored), errors.Join(gaps, err)
		}
	}
	switch {
	case len(traces) == 0 && gaps != nil:
		return fmt.Errorf("found no request %s, but could not look everywhere: %w", c.ID, gaps)
	case len(traces) == 0:
		return fmt.Errorf("found no request %s: the id is wrong, it ended over a day ago, or its gateway is down (read that one's folder with --history)", c.ID)
	case gaps != nil:
		slog.Warn("the story may be incomplete", "cause", gaps)
	}
	if err := c.print(stdout, traces); err != nil {
		return err
	}
	if last := traces[len(traces)-1]; history.EndIsUnreadable(last) {
		return fmt.Errorf("the story has no end, and not all of the history could be read: %s", last.Error)
	}
	return nil
}

func (c *traceCommand) print(stdout io.Writer, traces []baton.Trace) error {
	if c.JSON {
		return json.NewEncoder(stdout).Encode(traces)
	}
	_, err := io.WriteString(stdout, history.Text(traces, time.Local))
	return err
}

func (c *traceCommand) askGateways(ctx context.Context) ([]baton.Trace, error) {
	directory, err := c.connectAny(ctx)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	dataPlane, err := c.dataPlane()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTime)
	defer cancel()
	return baton.Lookup(ctx, baton.Node{Directory: directory, Transport: dataPlane}, c.ID)
}

func (c *traceCommand) askKnownGateways(ctx context.Context) ([]baton.Trace, error) {
	dataPlane, gateways, err := c.knownGateways()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTime)
	defer cancel()
	return baton.LookupAt(ctx, dataPlane, gateways, c.ID)
}

// slowWait is the least wait for which a request is logged at the default level.
const slowWait = 5 * time.Second

// logEndings logs requests with their ids: those that failed or were slow, and at debug level all.
func logEndings(config *baton.GatewayConfig) {
	record, logger := config.OnEnd, config.Logger
	config.OnEnd = func(trace baton.Trace) {
		record(trace)
		worst := trace.FirstToken
		if trace.LongestGap.Duration > worst.Duration {
			worst = trace.LongestGap
		}
		level, message := slog.LevelDebug, "a request ended"
		if trace.Error != "" {
			level, message = slog.LevelWarn, "a request failed"
		} else if worst.Duration >= slowWait {
			level, message = slog.LevelInfo, "a request was slow"
		}
		if logger.Enabled(context.Background(), level) {
			logger.Log(context.Background(), level, message, "id", trace.ID, "request_id", trace.RequestID, "key", trace.Client,
				"outcome", trace.Outcome, "error", trace.Error, "wait", worst.Duration, "causes", worst.Causes, "slowest", worst.Slowest.Name)
		}
	}
}
