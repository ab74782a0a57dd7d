package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"fernhollow.example/baton/internal/verify/chaos"
	"fernhollow.example/baton/transport"
)

// presets give the values of flags that are not set.
var presets = map[string]map[string]any{
	"small": {
		"duration": "70s", "every": "3s", "replicas": "3", "gateways": "2", "work": "100",
		"streams": "30", "cancel-share": "0.05", "slow-share": "0.01",
	},
	// The cluster and traffic of bench/workloads/peak.json.
	"peak": {
		"duration": "30m", "every": "5s", "replicas": "40", "gateways": "4", "step-delay": "235ms",
		"streams": "6000", "ramp": "85s", "prompt": "800,0.85,16000", "output": "160,0.8,1000",
		"cancel-share": "0.05", "slow-share": "0.01",
	},
}

var faultKinds = kong.Vars{"faultKinds": strings.Join(chaos.Kinds(), ", ")}

type chaosCommand struct {
	Preset   string        `default:"small" enum:"small,peak" help:"Sets the flags that you don't. small: 3 replicas, 2 gateways, --work 100 and 30 streams for 70 s, on 2 cores. peak: 160 stages and 6,000 streams for 30 minutes, on about 32 cores."`
	Duration time.Duration `help:"How long the traffic lasts, the ramp included."`
	Every    time.Duration `help:"The least time from one fault to the next. A fault also waits until the cluster is over the last."`
	Faults   []string      `placeholder:"KIND" help:"The kinds to draw from; all that the cluster can survive unless given: ${faultKinds}."`
	Dir      string        `type:"path" placeholder:"DIR" help:"Keep the logs and the record in this folder. Otherwise a temporary one is used, and kept only if a promise breaks."`

	trafficFlags `group:"traffic"`
	clusterFlags
}

// BeforeResolve applies the preset. The command line and the environment come before it.
func (c *chaosCommand) BeforeResolve(parsed *kong.Context) error {
	given := map[string]any{}
	for _, flag := range parsed.Flags() {
		given[flag.Name] = parsed.FlagValue(flag)
	}
	preset := presets[fmt.Sprint(given["preset"])]
	parsed.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		inEnvironment := slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" })
		if inEnvironment || flag.Name == "streams" && given["rate"] != 0.0 {
			return nil, nil
		}
		return preset[flag.Name], nil
	}))
	return nil
}

func (c *chaosCommand) Validate() error {
	if c.Audit != "" {
		return errors.New("chaos keeps the record itself; give --dir in place of --audit")
	}
	return c.check()
}

func (c *chaosCommand) Run(ctx context.Context, stdout io.Writer) error {
	clientRuntime.Apply()
	model, err := c.load()
	if err != nil {
		return err
	}
	config := chaos.Config{Load: c.loadConfig(model, c.Duration), APIKey: c.APIKey, Kinds: c.Faults, Every: c.Every}
	if config.Cluster, err = c.config(); err != nil {
		return err
	}
	config.Cluster.Logger = slog.New(slog.DiscardHandler) // it would report each fault as a crash
	if config.Cluster.Dir = c.Dir; c.Dir == "" {
		if config.Cluster.Dir, err = os.MkdirTemp("", "baton-chaos-"); err != nil {
			return err
		}
	}
	report, err := chaos.Run(ctx, config)
	if err == nil {
		err = c.publish(stdout, report)
	}
	switch {
	case err == nil && c.Dir == "":
		return os.RemoveAll(config.Cluster.Dir)
	case err == nil, c.Dir == "" && os.Remove(config.Cluster.Dir) == nil: // nothing had started
		return err
	}
	return fmt.Errorf("%w (the run's files are in %s)", err, config.Cluster.Dir)
}

// chaosFlag is how `baton chaos` enlists a node.
type chaosFlag struct {
	Chaos string `hidden:"" env:"-" type:"path" help:"Obey the network cuts in this folder, and report resources there."`
}

func (f *chaosFlag) publishVitals() {
	if f.Chaos != "" {
		go chaos.PublishVitals(context.Background(), f.Chaos)
	}
}

func (f *chaosFlag) cuttable(dataPlane transport.Transport) (transport.Transport, error) {
	if f.Chaos == "" {
		return dataPlane, nil
	}
	return chaos.Cuttable(context.Background(), f.Chaos, dataPlane)
}
