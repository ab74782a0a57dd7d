// Package chaos runs load and a seeded schedule of faults against a cluster on this machine, and
// holds what the clients saw and what the nodes recorded to the promises.
//
// A run's folder has the cluster's own files, and also:
//
//	audit/        every node's record
//	faults.json   the faults, as `baton audit --faults` reads them
//	network.json  the cuts in force
//	vitals/       each node's memory, descriptors and goroutines
package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/client"
	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/verify/load"
)

// freeLimit is the promised 10 s to free a generation's state, and the time for status to show it.
const freeLimit = 10500 * time.Millisecond

// Config describes a run.
type Config struct {
	// Cluster is started and stopped by the run. Its Dir must not hold an earlier run.
	Cluster cluster.Config
	// Load's Seed also fixes the order of the faults. The run sets its Client and its hooks.
	Load   load.Config
	APIKey string
	// Kinds are from [Kinds]. One that is listed twice comes twice as often. The default is all
	// that the cluster can survive.
	Kinds []string
	// Every is the least time from one fault to the next. Faults start after the ramp.
	Every time.Duration
}

// Run starts the cluster, puts it through load and faults, stops it and checks its record. An error
// means that there was no proper run; [Report.Err] judges one that there was. Ending ctx in mid-run
// gives the report so far.
func Run(ctx context.Context, config Config) (Report, error) {
	config.Load.Scripted = !config.Load.Model.Spec().Inexact // every token is checked if it can be, however long the run
	deck, err := config.check()
	if err != nil {
		return Report{}, err
	}
	if err := config.prepare(); err != nil {
		return Report{}, err
	}
	c, progress := config.Cluster, config.Load.Progress
	fmt.Fprintf(progress, "starting %d directory, %d gateway and %d x %d stage processes in %s\n", c.Directories, c.Gateways, c.Replicas, c.Stages, c.Dir)
	running, err := cluster.Start(ctx, c)
	if err != nil {
		return Report{}, err
	}
	in := &injector{cluster: running, dir: c.Dir, replicas: c.Replicas, progress: progress}
	report, err := exercise(ctx, config, in, deck)
	running.Close()
	if err != nil {
		return Report{}, err
	}

	fmt.Fprintln(progress, "checking the record")
	if err := writeJSON(filepath.Join(c.Dir, "faults.json"), in.audited); err != nil {
		return Report{}, err
	}
	if report.Audit, err = audit.Check([]string{auditDir(c.Dir)}, audit.Options{Faults: in.audited}); err != nil {
		return Report{}, err
	}
	report.RebuiltPerLost = report.Audit.RebuiltPerLost()
	report.judge()
	return report, nil
}

func auditDir(dir string) string { return filepath.Join(dir, "audit") }

func (c Config) check() ([]kind, error) {
	if c.Every <= 0 {
		return nil, fmt.Errorf("the time between faults is %v, want more than 0", c.Every)
	}
	if least := c.Load.Ramp + c.Every/2 + tailTime; c.Load.Duration <= least {
		return nil, fmt.Errorf("the duration, %v, leaves no room for a fault; give more than %v", c.Load.Duration, least)
	}
	if err := c.Load.Validate(); err != nil {
		return nil, err
	}
	if c.Cluster.Replicas < 1 {
		return nil, fmt.Errorf("replicas is %d, want at least 1", c.Cluster.Replicas)
	}
	return newDeck(c.Kinds, shape{c.Cluster.Replicas, c.Cluster.Stages, c.Cluster.Gateways, c.Cluster.Directories})
}

// prepare makes the run's folders, and tells the nodes of them.
func (c *Config) prepare() error {
	nodes := &c.Cluster
	if err := os.MkdirAll(filepath.Dir(vitalsFile(nodes.Dir, 0)), 0o700); err != nil {
		return err
	}
	if err := os.Mkdir(auditDir(nodes.Dir), 0o700); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s holds the record of an earlier run; remove it or choose another folder", nodes.Dir)
	} else if err != nil {
		return err
	}
	all := []string{"--chaos=" + nodes.Dir}
	holders := []string{"--audit=" + auditDir(nodes.Dir)}
	nodes.DirectoryFlags = slices.Concat(nodes.DirectoryFlags, all)
	nodes.GatewayFlags = slices.Concat(nodes.GatewayFlags, all, holders)
	nodes.StageFlags = slices.Concat(nodes.StageFlags, all, holders)
	nodes.Restart = false // so that a crash shows
	return nil
}

// exercise runs the load, with the faults and the sampling of resources beside it.
func exercise(ctx context.Context, config Config, in *injector, deck []kind) (Report, error) {
	gateways, err := client.New(client.Config{URLs: in.cluster.URLs(), APIKey: config.APIKey})
	if err != nil {
		return Report{}, err
	}
	defer gateways.Close()
	var (
		report  = Report{Seed: config.Load.Seed}
		samples history
		beside  sync.WaitGroup
		stuck   error
	)
	loaded, abort := context.WithCancel(ctx)
	defer abort()
	traffic := config.Load
	traffic.Client, traffic.OnWait = gateways, in.charge
	traffic.OnStart = func(began time.Time) {
		beside.Go(func() {
			if stuck = in.run(loaded, config, deck, began); stuck != nil {
				abort()
			}
		})
		beside.Go(func() {
			for pause := traffic.Ramp; load.Sleep(loaded, pause) && time.Since(began) < traffic.Duration; pause = vitalsEvery {
				if now, err := in.cluster.Status(loaded); err == nil {
					samples.sample(in.dir, now)
				}
			}
		})
	}
	report.Clients, err = load.Run(loaded, traffic)
	beside.Wait()
	if err != nil {
		return Report{}, err
	}

	report.problem(stuck)
	if loaded.Err() == nil {
		report.problem(in.awaitIdle(ctx))
	}
	report.Faults, report.WorstExtra = in.faults, worstByKind(in.faults, in.quietWorst)
	report.Trends = samples.trends(time.Duration(report.Clients.Seconds * float64(time.Second)))
	return report, nil
}

// awaitIdle checks, once every client has gone, that all processes serve and all state is freed.
func (in *injector) awaitIdle(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, freeLimit)
	defer cancel()
	_, err := in.await(ctx, func(p status.Process) string {
		if p.Live > 0 {
			return fmt.Sprintf("still has %d generations", p.Live)
		}
		return notServing(p)
	})
	if err != nil {
		return fmt.Errorf("after every client had gone, %w", err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}
