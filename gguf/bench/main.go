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

	"fernhollow.example/baton/gguf/internal/native"
)

type options struct {
	Baton  string   `required:"" type:"existingfile" help:"The program baton-gguf."`
	Peers  string   `required:"" type:"existingdir" help:"The folder with llama-server and ggml-rpc-server."`
	Texts  string   `required:"" type:"existingdir" help:"A folder of Markdown files, which prompts are cut from."`
	Skip   uint     `help:"The percentage of those texts to skip, for other prompts."`
	Cores  int      `default:"4" help:"Cores for each system, with all its processes. The client uses the others, if there are any."`
	Runs   int      `default:"3" help:"Runs of each system, which take turns."`
	Only   string   `help:"A pattern for the names of the cases to run."`
	Models []string `arg:"" type:"existingfile" help:"GGUF files."`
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
		opened, err := native.Open([]string{model}, "")
		if err != nil {
			return err
		}
		defer opened.Close()
		b := &bench{options: o, cores: cores, model: model}
		if b.prompts, err = readPrompts(opened, o.Texts, int(o.Skip)); err != nil {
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
		benchCase{"unguessable text, 1 stream", func(ctx context.Context) (result, error) { return b.costOfDrafts(ctx, load{1, 32, 48, invents}) }},
		benchCase{"unguessable text, 8 streams", func(ctx context.Context) (result, error) { return b.costOfDrafts(ctx, load{8, 16, 24, invents}) }},
		benchCase{"a stage killed", func(ctx context.Context) (result, error) { return b.fault(ctx, syscall.SIGKILL) }},
		benchCase{"a stage frozen", func(ctx context.Context) (result, error) { return b.fault(ctx, syscall.SIGSTOP) }})
}

// fault has eight streams answer alone, and then together while their busiest stage is lost. They quote, so drafts are under way.
func (b *bench) fault(ctx context.Context, signal syscall.Signal) (result, error) {
	requests, err := b.prompts.next(load{8, 100, 64, quotes})
	if err != nil {
		return result{}, err
	}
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
		if !sameText(got, want) {
			return result{}, errOtherBytes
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
