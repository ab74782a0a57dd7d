package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/internal/operate/metrics"
	"fernhollow.example/baton/internal/operate/operator"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/quickexit"
	"fernhollow.example/baton/internal/sys/release"
	"fernhollow.example/baton/internal/sys/tuning"
)

// stageFlags are those that `up` passes on to stages.
type stageFlags struct {
	Memory    byteSize      `placeholder:"SIZE" help:"The most memory for one stage's state, logs and standby copies; the process takes up to 1.5 times this. The default is 60% of the cgroup's limit, shared among the stages in it, or else 60% of the machine shared among one replica's stages. \"up\" shares that among all its stages."`
	KeepTurns time.Duration `default:"5m" help:"How long a finished request's state is kept as a cached prefix, so that a conversation's next turn need not compute it again. 0 keeps nothing."`
	Store     string        `placeholder:"DIR" help:"The folder for standby copies and cached prefixes; /var/tmp unless given. They go in a file with no name, of at most four times --memory. \"memory\" keeps them in --memory instead, which spares the disk and leaves room for fewer. So does a folder on a tmpfs."`
}

func (f *stageFlags) check() error { return within("keep-turns", f.KeepTurns, 0, 365*24*time.Hour) }

type stageCommand struct {
	Stage   *int   `xor:"name" placeholder:"N" help:"Run this stage, from 0, in the lowest replica that lacks it. With none of --stage, --name and --replace, the process takes the stage that is needed most."`
	Name    string `xor:"name" placeholder:"NAME" help:"Take this name, such as fake/r0/s2, and wait for it if it is held."`
	Replace string `xor:"name" placeholder:"NAME" help:"Move this name and its generations here. Its present holder exits."`
	Metrics string `placeholder:"HOST:PORT" help:"Serve Prometheus metrics, profiles, /livez and /readyz here, at the cost of a port and a little memory. Profiles need the operator's token, and beyond loopback so do metrics."`

	stageFlags `group:"stage"`
	nodeFlags

	port    *metricsPort
	portErr error // for Run to report
}

// openPort comes before the model is opened, so that liveness probes pass while an engine starts.
func (c *stageCommand) openPort() {
	access, err := c.loadTokens(c.keyFlag)
	if err == nil {
		c.port, err = openMetricsPort(c.Metrics, access, c.startLogging())
	}
	c.portErr = err
}

func (c *stageCommand) Validate() error {
	_, _, err := c.place()
	if c.Metrics != "" {
		err = cmp.Or(err, checkAddress("metrics", c.Metrics))
	}
	return cmp.Or(c.nodeFlags.check(), c.stageFlags.check(), err)
}

// place returns the replica and the stage that the flags ask for.
func (c *stageCommand) place() (replica, stage int, err error) {
	switch name := cmp.Or(c.Name, c.Replace); {
	case c.Stage != nil:
		replica, stage = baton.AnyFree, *c.Stage
	case name == "":
		return baton.AnyFree, baton.MostNeeded, nil
	default:
		var model string
		if model, replica, stage, err = roster.ParseStageName(name); err != nil {
			return 0, 0, err
		}
		if model != c.Model {
			return 0, 0, fmt.Errorf("%s is a stage of the model %q, but --model is %q", name, model, c.Model)
		}
	}
	if stage < 0 || stage >= c.Stages {
		return 0, 0, fmt.Errorf("there is no stage %d: with --stages %d they run from 0 to %d", stage, c.Stages, c.Stages-1)
	}
	return replica, stage, nil
}

func (c *stageCommand) Run(ctx context.Context) error {
	tuning.Stage.Apply()
	quickexit.Prepare()
	// The flag keeps nothing at 0, and the library below 0.
	config := baton.StageConfig{Replace: c.Replace != "", Memory: int64(c.Memory), KeepTurns: cmp.Or(c.KeepTurns, -1), Store: c.Store, WarmUp: true}
	var err error
	if config.Replica, config.Stage, err = c.place(); err != nil {
		return err
	}
	if c.portErr != nil {
		return c.portErr
	}
	if config.Model, err = c.load(); err != nil {
		return err
	}
	node, directory, err := c.join()
	if err != nil {
		return err
	}
	defer directory.Close()
	config.Node = node

	claiming, cancel := starting(ctx)
	defer cancel()
	stage, err := baton.StartStage(claiming, config)
	if err != nil {
		return unlessStopped(claiming, err)
	}
	defer stage.Close()
	config.Stage = stage.Index()
	tuning.LimitMemory(stage.Memory())
	go followMemoryShare(stage)
	c.port.show(metrics.Stage(stage, config, release.Version()), operator.Probes{Live: stage.Alive, Ready: stage.Ready})
	return serve(ctx, stage.Drain, stage.Wait)
}

// followMemoryShare applies the limits that `up` sends as it is scaled.
func followMemoryShare(stage *baton.Stage) {
	for share := range cluster.FindLifeline().MemoryShares() {
		stage.SetMemory(share)
		tuning.LimitMemory(share)
	}
}
