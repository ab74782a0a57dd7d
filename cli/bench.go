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
	Trace    string        `xor:"loop" type:"existingfile" placeholder:"FILE" help:"Replay a CSV file with the columns TIMESTAMP, ContextTokens and GeneratedTokens, or JSON lines in Mooncake's format. It gives the times and lengths, and has no ramp."`
	Speed    float64       `default:"1" help:"Replay the trace this many times faster than it was recorded."`

	Retries   int           `placeholder:"N" help:"Send a refused request again up to this many times, pausing as OpenAI's SDKs do. Their default is 2."`
	CheckTime time.Duration `default:"10s" help:"After the run, check answers against the model for up to this long, in random order."`
	Scripted  bool          `help:"Cut prompts from a few texts whose answers are computed first, so that every token is checked at any load. They share prefixes, which the cluster may reuse."`

	chatFlags    `group:"conversations"`
	trafficFlags `group:"traffic"`
	modelFlags   `group:"model"`
}

type chatFlags struct {
	Turns   lengthsFlag   `default:"1" help:"Requests in a conversation: one number, or MEDIAN,SIGMA,MAX. Each prompt repeats the last one and its answer. --prompt is then the first message, and --rate counts conversations."`
	Message lengthsFlag   `default:"50,0.8,1000" help:"Tokens that each later turn adds, in the same form."`
	System  int           `placeholder:"N" help:"Begin every conversation with the same N tokens."`
	Think   time.Duration `default:"1s" help:"The mean time from an answer to the next turn."`
}

// chat is nil if each request stands alone.
func (f *chatFlags) chat() *load.Chat {
	if f.Turns.Max == 1 && f.System == 0 {
		return nil
	}
	return &load.Chat{Turns: load.Lengths(f.Turns), Message: load.Lengths(f.Message), System: f.System, Think: f.Think}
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
	config.Chat, config.Retries = c.chat(), c.Retries
	config.Scripted, config.CheckTime = c.Scripted, c.CheckTime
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
	if len(c.URLs) > 1 {
		config.Gateways = map[string]*client.Client{}
		for _, url := range c.URLs {
			if config.Gateways[url], err = client.New(client.Config{URLs: []string{url}, APIKey: c.APIKey}); err != nil {
				return err
			}
			defer config.Gateways[url].Close()
		}
	}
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
	trace, err := load.ReadTrace(file, os.Stderr)
	for i := range trace {
		trace[i].At = time.Duration(float64(trace[i].At) / c.Speed)
	}
	return trace, err
}
