package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"fernhollow.example/baton/client"
	"fernhollow.example/baton/internal/verify/load"
)

const defaultBenchTime = 30 * time.Second

type benchCommand struct {
	URLs     []string      `arg:"" optional:"" name:"url" default:"http://127.0.0.1:8080" help:"The gateways; http://127.0.0.1:8080 unless given. Requests take them in turn."`
	Duration time.Duration `help:"How long to send, the ramp included; 30s or the whole trace unless given."`
	Trace    string        `xor:"loop" type:"existingfile" placeholder:"FILE" help:"Replay a CSV file with the columns TIMESTAMP, ContextTokens and GeneratedTokens. It gives the times and lengths, and has no ramp."`
	Speed    float64       `default:"1" help:"Replay the trace this many times faster than it was recorded."`

	trafficFlags `group:"traffic"`
	modelFlags   `group:"model"`
}

func (c *benchCommand) Validate() error {
	if !(c.Speed >= 0.001 && c.Speed <= 1e6) {
		return fmt.Errorf("--speed is %g, want 0.001 to 1000000", c.Speed)
	}
	return c.check()
}

func (c *benchCommand) Run(ctx context.Context, stdout io.Writer) error {
	clientRuntime.Apply()
	model, err := c.load()
	if err != nil {
		return err
	}
	config := c.loadConfig(model, cmp.Or(c.Duration, defaultBenchTime))
	if c.Trace != "" {
		if config.Trace, err = c.readTrace(); err != nil {
			return fmt.Errorf("--trace %s: %w", c.Trace, err)
		}
		const untilTheLastStreamEnds = time.Hour
		config.Streams, config.Ramp = 0, 0
		config.Duration = cmp.Or(c.Duration, config.Trace[len(config.Trace)-1].At+untilTheLastStreamEnds)
	}
	if config.Client, err = client.New(client.Config{URLs: c.URLs, APIKey: c.APIKey}); err != nil {
		return err
	}
	defer config.Client.Close()
	report, err := load.Run(ctx, config)
	if err != nil {
		return err
	}
	return c.publish(stdout, report)
}

func (c *benchCommand) readTrace() ([]load.Arrival, error) {
	file, err := os.Open(c.Trace)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	trace, err := load.ReadTrace(file)
	for i := range trace {
		trace[i].At = time.Duration(float64(trace[i].At) / c.Speed)
	}
	return trace, err
}
