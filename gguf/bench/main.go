// Bench compares baton-gguf with llama-server and llama.cpp's RPC, on the same cores and weights.
// `make bench-llama-cpp` builds them all and runs it. It fails if a goal is missed.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type options struct {
	Baton  string   `required:"" type:"existingfile" help:"The program baton-gguf."`
	Peers  string   `required:"" type:"existingdir" help:"The folder with llama-server and ggml-rpc-server."`
	Texts  string   `required:"" type:"existingdir" help:"A folder of Markdown files, which prompts are cut from."`
	Cores  int      `default:"4" help:"Cores for each system, with all its processes. The client uses the others, if there are any."`
	Runs   int      `default:"3" help:"Runs of each system, which take turns."`
	Only   string   `help:"A pattern for the names of the cases to run."`
	Models []string `arg:"" type:"existingfile" help:"GGUF files."`
}

// race is a load, and the least that baton's speed must be as a multiple of the peer's.
type race struct {
	name    string
	stages  int // the peer is llama-server alone for 1, and otherwise has as many RPC workers
	streams int
	prompt  int // tokens
	reply   int
	quotes  bool    // the reply copies the prompt, which speculation gains most by
	shares  bool    // baton runs as `up` does with no flag, and the peer on all the cores
	goal    float64 // or 0 for none
}

var races = []race{
	{name: "server, 1 stream", stages: 1, streams: 1, prompt: 32, reply: 128, goal: 0.9},
	{name: "server, 32 streams", stages: 1, streams: 32, prompt: 32, reply: 64, goal: 0.9},
	{name: "server, a prompt of 2,000", stages: 1, streams: 1, prompt: 2000, reply: 1, goal: 0.8},
	{name: "RPC, 4 stages, 32 streams", stages: 4, streams: 32, prompt: 32, reply: 64, goal: 2},
	{name: "RPC, 2 stages, 1 stream that quotes", stages: 2, streams: 1, prompt: 150, reply: 96, quotes: true, goal: 2},
	{name: "defaults, 1 stream", stages: 1, streams: 1, prompt: 32, reply: 128, shares: true},
	{name: "defaults, 32 streams", stages: 1, streams: 32, prompt: 32, reply: 64, shares: true},
}

// longestPause is the goal for a stream's longest wait when a stage is lost.
const longestPause = time.Second

func main() {
	runtime.LockOSThread() // servers are killed when the thread that started them ends
	var o options
	kong.Parse(&o)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := o.run(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

// bench is the run of one model.
type bench struct {
	*options
	cores   []int
	model   string
	prompts *prompts
}

// result is a line of the last table.
type result struct {
	text string
	met  bool
}

func (o *options) run(ctx context.Context) error {
	only, err := regexp.Compile(o.Only)
	if err != nil {
		return err
	}
	cores, err := takeCores(o.Cores)
	if err != nil {
		return err
	}
	var table strings.Builder
	var missed error
	for _, model := range o.Models {
		b := &bench{options: o, cores: cores, model: model}
		if b.prompts, err = readPrompts(model, o.Texts); err != nil {
			return err
		}
		fmt.Fprintln(&table, filepath.Base(model))
		for _, c := range b.cases() {
			if !only.MatchString(c.name) {
				continue
			}
			fmt.Printf("== %s: %s\n", filepath.Base(model), c.name)
			r, err := c.measure(ctx)
			if err != nil {
				return fmt.Errorf("%s: %w", c.name, err)
			}
			if !r.met {
				r.text, missed = r.text+" MISSED", errors.New("a goal was missed")
			}
			fmt.Fprintf(&table, "  %s: %s\n", c.name, r.text)
		}
	}
	fmt.Printf("\nTokens a second on %d cores, as median (least-most) of %d, baton first:\n%s", o.Cores, o.Runs, &table)
	return missed
}

type benchCase struct {
	name    string
	measure func(context.Context) (result, error)
}

func (b *bench) cases() (all []benchCase) {
	for _, r := range races {
		all = append(all, benchCase{r.name, func(ctx context.Context) (result, error) { return b.race(ctx, r) }})
	}
	return append(all,
		benchCase{"a stage killed", func(ctx context.Context) (result, error) { return b.fault(ctx, syscall.SIGKILL) }},
		benchCase{"a stage frozen", func(ctx context.Context) (result, error) { return b.fault(ctx, syscall.SIGSTOP) }})
}

func (b *bench) race(ctx context.Context, r race) (result, error) {
	starts := []func() (*system, error){
		func() (*system, error) {
			if r.shares {
				return b.startBaton(ctx)
			}
			return b.startBaton(ctx, b.shape(r.stages, 1)...)
		},
		func() (*system, error) { return b.startLlama(ctx, r) },
	}
	if r.quotes {
		starts = append(starts, func() (*system, error) { return b.startLlama(ctx, r, "--spec-type", "ngram-simple") })
	}
	systems, speeds := make([]*system, len(starts)), make([][]float64, len(starts))
	for i, start := range starts {
		var err error
		if systems[i], err = start(); err != nil {
			return result{}, err
		}
		defer systems[i].stop()
	}
	for run := -1; run < b.Runs; run++ {
		load := r
		if run < 0 { // it warms up
			load.streams, load.prompt, load.reply = min(r.streams, 4), min(r.prompt, 100), 8
		}
		requests := b.prompts.next(load)
		for i, s := range systems {
			began := time.Now()
			answers, err := s.askAll(ctx, requests, nil)
			if err != nil {
				return result{}, fmt.Errorf("%s: %w", s.name, err)
			}
			tokens := load.streams * load.reply
			if r.reply == 1 {
				tokens = load.prompt
			}
			speed := float64(tokens) / time.Since(began).Seconds()
			if run >= 0 {
				speeds[i] = append(speeds[i], speed)
				fmt.Printf("%-13s %7.1f tokens/s, longest pause %.2f s, %d refusals\n", s.name, speed, worstPause(answers).Seconds(), refusals(answers))
			}
		}
	}
	ratio := median(speeds[0]) / median(speeds[1])
	text := fmt.Sprintf("%s / %s = %.2f", spread(speeds[0]), spread(speeds[1]), ratio)
	if r.goal > 0 {
		text += fmt.Sprint(", goal ", r.goal)
	}
	if r.quotes {
		text += fmt.Sprintf("; the peer with speculation %s", spread(speeds[2]))
	}
	return result{text, ratio >= r.goal}, nil
}

// fault has eight streams answer alone, and then together while their busiest stage is lost.
func (b *bench) fault(ctx context.Context, signal syscall.Signal) (result, error) {
	requests := b.prompts.next(race{streams: 8, prompt: 100, reply: 48})
	for i := range len(requests) / 2 {
		requests[i].Temperature, requests[i].Seed = 0.8, i+1
	}
	var want []answer
	var pauses []time.Duration
	for run := range b.Runs {
		got, err := b.loseStage(ctx, requests, &want, run%2, signal)
		if err != nil {
			return result{}, err
		}
		if !slices.EqualFunc(got, want, func(a, b answer) bool { return a.text == b.text }) {
			return result{text: "other bytes"}, nil
		}
		pauses = append(pauses, worstPause(got).Round(10*time.Millisecond))
		fmt.Println("longest pause", pauses[run])
	}
	return result{fmt.Sprintf("the same bytes, longest pauses %v, goal %v", pauses, longestPause), slices.Max(pauses) <= longestPause}, nil
}

// loseStage first fills in want, if that is empty.
func (b *bench) loseStage(ctx context.Context, requests []request, want *[]answer, stage int, signal syscall.Signal) ([]answer, error) {
	s, err := b.startBaton(ctx, b.shape(2, 2)...)
	if err != nil {
		return nil, err
	}
	defer s.stop()
	for _, r := range requests[len(*want):] {
		r.Salt = "alone" // so that the others find no cached prefix
		alone, err := s.askAll(ctx, []request{r}, nil)
		if err != nil {
			return nil, err
		}
		*want = append(*want, alone...)
	}
	return s.askAll(ctx, requests, func() error { return s.hitBusiest(ctx, stage, signal) })
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func spread(values []float64) string {
	return fmt.Sprintf("%.1f (%.0f-%.0f)", median(values), slices.Min(values), slices.Max(values))
}
