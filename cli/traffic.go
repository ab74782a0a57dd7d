package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"fernhollow.example/baton/internal/verify/load"
	"fernhollow.example/baton/model"
)

const defaultStreams = 16

// trafficFlags are those that bench and chaos share.
type trafficFlags struct {
	Streams     *int          `xor:"loop" placeholder:"N" help:"A closed loop: this many clients, each with one request at a time; 16 unless given. A slow cluster then gets fewer requests."`
	Rate        float64       `xor:"loop" placeholder:"N" help:"An open loop: requests a second, at random times, however slow the cluster is."`
	Ramp        time.Duration `default:"2s" help:"How long the load takes to build up. Rates and waits are measured after it."`
	Prompt      lengthsFlag   `default:"150,0.8,2000" help:"Prompt tokens: one number, or MEDIAN,SIGMA,MAX of a log-normal spread."`
	Output      lengthsFlag   `default:"200,0.8,1000" help:"Output tokens, in the same form."`
	CancelShare float64       `placeholder:"0..1" help:"The share of clients that hang up in mid-stream."`
	SlowShare   float64       `placeholder:"0..1" help:"The share of clients that stop reading for 3 s."`
	Seed        uint64        `default:"1" help:"Fixes lengths, arrivals and the order of faults."`
	APIKey      string        `name:"api-key" placeholder:"KEY" help:"The key to send. In the environment, other users cannot see it."`
	JSON        bool          `name:"json" help:"Print the report as JSON. Its text then goes to the standard error, with the progress."`
}

// lengthsFlag is a flag such as 200 or 200,0.8,1000.
type lengthsFlag load.Lengths

func (l *lengthsFlag) UnmarshalText(text []byte) error {
	full := string(text)
	if !strings.Contains(full, ",") {
		full = fmt.Sprintf("%s,0,%[1]s", text)
	}
	if _, err := fmt.Sscanf(full+"\n", "%g,%g,%d\n", &l.Median, &l.Sigma, &l.Max); err != nil {
		return fmt.Errorf("%q is neither a number of tokens nor MEDIAN,SIGMA,MAX such as 200,0.8,1000", text)
	}
	return nil
}

func (f *trafficFlags) loadConfig(m model.Model, duration time.Duration) load.Config {
	traffic := load.Traffic{
		Rate: f.Rate, Ramp: f.Ramp, Prompt: load.Lengths(f.Prompt), Output: load.Lengths(f.Output),
		CancelShare: f.CancelShare, SlowReaderShare: f.SlowShare,
	}
	if f.Streams != nil {
		traffic.Streams = *f.Streams
	} else if f.Rate == 0 {
		traffic.Streams = defaultStreams
	}
	return load.Config{Traffic: traffic, Model: m, Duration: duration, Seed: f.Seed, Progress: os.Stderr}
}

// judgedReport is the outcome of bench or chaos.
type judgedReport interface {
	fmt.Stringer
	Err() error
}

// publish prints a report and returns its verdict.
func (f *trafficFlags) publish(stdout io.Writer, report judgedReport) error {
	if !f.JSON {
		fmt.Fprintln(stdout, report)
		return report.Err()
	}
	fmt.Fprintln(os.Stderr, report)
	encoder := json.NewEncoder(stdout)
	encoder.SetIndent("", "  ")
	return errors.Join(encoder.Encode(report), report.Err())
}
