package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/internal/sys/spool"
	"fernhollow.example/baton/openai"
)

// drainGrace is how long a node may take to exit once its own --drain-timeout has passed.
const drainGrace = lastWords + 3*time.Second

// clusterFlags describe a local cluster, apart from its folder and ports.
type clusterFlags struct {
	Replicas    int `default:"2" help:"Copies of the whole pipeline. Failover needs at least 2. Each stage of each is a process."`
	Gateways    int `default:"1" help:"Gateway processes. With 2 or more, clients can resume when one dies."`
	Directories int `default:"3" help:"Directory members. 3 survive the loss of one; 1 starts with less memory."`

	StageMetrics bool `help:"Have each stage serve metrics and profiles on a free port, which its log gives. It costs each a little memory."`

	holderFlags  `group:"node"`
	commonFlags  `group:"node"`
	gatewayFlags `group:"gateway"`
	stageFlags   `group:"stage"`
	modelFlags   `group:"model"`
}

func (f *clusterFlags) check() error {
	return cmp.Or(f.holderFlags.check(), f.gatewayFlags.check(), f.stageFlags.check(), f.modelFlags.check(), f.shape().Validate())
}

func (f *clusterFlags) shape() cluster.Config {
	return cluster.Config{Directories: f.Directories, Gateways: f.Gateways, Replicas: f.Replicas, Model: f.Model, Stages: f.Stages}
}

// config checks the files that the flags name, so that a mistake is not reported by every node.
func (f *clusterFlags) config() (cluster.Config, error) {
	config := f.shape()
	config.DirectoryFlags = commandLine(&f.commonFlags)
	config.GatewayFlags = commandLine(&f.commonFlags, &f.holderFlags, &f.modelFlags, &f.gatewayFlags)
	config.StageFlags = commandLine(&f.commonFlags, &f.holderFlags, &f.modelFlags, &f.stageFlags)
	config.DirectoryTLS, config.DrainLimit = f.keyTLS, f.DrainTimeout+drainGrace
	if f.Usage != "" {
		config.SaveTime = saveTime
	}
	config.ShareMemory = f.Memory == baton.DefaultMemory
	if f.StageMetrics {
		config.StageFlags = append(config.StageFlags, "--metrics=127.0.0.1:0")
	}
	config.Logger = f.startLogging()
	_, err := f.dataPlane(f.keyFlag, config.Logger)
	if err == nil && f.APIKeys != "" {
		_, err = openai.LoadAPIKeys(f.APIKeys)
	}
	return config, err
}

type upCommand struct {
	Dir       string `default:".baton" type:"path" help:"The folder for state and logs, created if missing. Other commands find the cluster by it, and each cluster needs its own."`
	Port      int    `default:"8080" help:"The first gateway's port; the others follow it. 0 chooses free ones."`
	NoRestart bool   `help:"Leave a process that crashes down, for trying failures by hand."`

	clusterFlags
}

func (c *upCommand) Validate() error {
	return cmp.Or(c.check(), within("port", c.Port, 0, 1<<16-c.Gateways))
}

func (c *upCommand) Run(ctx context.Context, stdout io.Writer) error {
	output := spool.NewWriter(stdout, func(int) {}) // two writes cannot fill it
	defer output.Flush()
	token, err := c.ensureToken(c.keyFlag, c.Dir)
	if err != nil {
		return err
	}
	ownKey := c.Key == ""
	if ownKey {
		if c.Key, err = cluster.EnsureKey(c.Dir); err != nil {
			return err
		}
	}
	config, err := c.config()
	if err != nil {
		return err
	}
	config.Dir, config.Port, config.Restart = c.Dir, c.Port, !c.NoRestart
	fmt.Fprintf(output, "Starting %d directory, %d gateway and %d x %d stage processes, with logs in %s/logs\n",
		c.Directories, c.Gateways, c.Replicas, c.Stages, c.Dir)
	began := time.Now()
	running, err := cluster.Start(ctx, config)
	if err != nil {
		return unlessStopped(ctx, err)
	}
	defer running.Close()
	if ownKey {
		defer running.ShowKey(c.Key)()
	}
	if report, err := running.Status(ctx); err == nil {
		localGatewayCache(c.Dir).save(report)
	}
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)

	authorization := ""
	if c.APIKeys != "" {
		authorization = ` -H "Authorization: Bearer $API_KEY"`
	}
	fmt.Fprintf(output, `Ready in %.1f s at %s. Ctrl-C stops everything. Try:

  curl -N %s/v1/completions -H 'Content-Type: application/json'%s -d '{"model": %q, "prompt": "Hello", "max_tokens": 200, "stream": true}'

The live page, for operators only: %s/#token=%s

`, time.Since(began).Seconds(), strings.Join(running.URLs(), " "), running.URLs()[0], authorization, c.Model, running.URLs()[0], token)
	for {
		select {
		case <-hangups:
			running.ReloadGateways()
		case <-ctx.Done():
			return nil
		}
	}
}

// saveTime outlasts a gateway's waits for its disks: 5 s for usage, and 3 s for history.
const saveTime = 10 * time.Second
