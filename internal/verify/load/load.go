// Package load sends traffic to a cluster's gateways, checks the tokens, and measures the waits.
//
// Prompts are new to the cluster, so that it can reuse only what the traffic is meant to repeat.
// Checking an answer then costs what computing it did, so a [sample] is checked after the run.
// [Traffic.Scripted] trades that for prompts whose answers are known, and checks every token.
//
// Memory does not grow with the length of a run: the sample is bounded, and waits go into histograms.
package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/client"
	"fernhollow.example/baton/model"
)

const progressEvery = 5 * time.Second

// Config describes a run.
type Config struct {
	Traffic
	Client *client.Client
	// Gateways may have a client for each of Client's URLs alone, so that each is tried before the run.
	// Client itself would pass over a wrong one.
	Gateways map[string]*client.Client
	// Model must be the model that the cluster serves. It gives the right tokens.
	Model model.Model
	// Duration includes the ramp. When it is up, each client hangs up at its next token, so every
	// wait is seen to its end. A trace may end sooner.
	Duration time.Duration
	// Seed fixes lengths, arrival times and scripts. Other prompts differ in each run, or a second
	// run would find them stored.
	Seed uint64
	// CheckTime bounds the time after the run in which checks of answers may start.
	CheckTime time.Duration
	// Progress gets a line every few seconds.
	Progress io.Writer

	// OnStart, if set, is called when the traffic starts.
	OnStart func(began time.Time)
	// OnWait, if set, gets each timed token after a stream's first: when it was due, and how late
	// it came. It is called from many goroutines.
	OnWait func(due time.Time, extra time.Duration)
}

// Validate reports the first thing that Run could not work with.
func (c Config) Validate() error {
	if c.Duration <= c.Ramp {
		return fmt.Errorf("--duration is %v, and must be longer than --ramp, which is %v", c.Duration, c.Ramp)
	}
	if c.Scripted && c.Model.Spec().Inexact {
		return errors.New("the model is not exact, so its answers cannot be known beforehand")
	}
	return c.validate(c.Model.Spec().MaxPositions)
}

type run struct {
	Config
	tally
	spec        model.Spec
	scripts     scripts
	prompts     prompts
	sample      sample
	began, ends time.Time
}

// Run plays the traffic. An error means that there was no proper run; [Report.Err] judges one that
// there was. Ending ctx in mid-run gives the report so far.
func Run(ctx context.Context, config Config) (Report, error) {
	if err := config.Validate(); err != nil {
		return Report{}, err
	}
	r := &run{Config: config, spec: config.Model.Spec()}
	err := r.probeAll(ctx)
	if err != nil {
		return Report{}, err
	}
	r.prompts = prompts{vocabulary: r.spec.Vocabulary, salt: rand.Uint64()}
	if r.Scripted {
		fmt.Fprintf(r.Progress, "computing the right answers for up to %d tokens a request\n", r.longest())
		if r.scripts, err = writeScripts(ctx, r.Model, r.longest(), r.Seed); err != nil {
			return Report{}, err
		}
	}

	r.began = time.Now()
	r.ends = r.began.Add(r.Duration)
	if r.OnStart != nil {
		r.OnStart(r.began)
	}
	ctx, stop := context.WithCancel(ctx)
	var watchers, clients sync.WaitGroup
	watchers.Go(func() { r.showProgress(ctx) })
	watchers.Go(func() { r.watchSelf(ctx) })
	for index := range r.Streams {
		clients.Go(func() { r.closedLoop(ctx, index) })
	}
	if err = r.openLoop(ctx, &clients); err != nil {
		stop()
	}
	clients.Wait()
	measured := min(time.Since(r.began), r.Duration) - r.Ramp
	stop()
	watchers.Wait()
	if err == nil {
		err = r.checkSample()
	}
	report := r.report(measured, r.spec.Stages)
	report.Inexact = r.spec.Inexact
	return report, err
}

// probeAll makes a wrong URL, key or model flag one quick error. A gateway that refuses is at least there.
func (r *run) probeAll(ctx context.Context) error {
	for _, url := range slices.Sorted(maps.Keys(r.Gateways)) {
		if err := r.probe(ctx, r.Gateways[url]); refusalIn(err) != nil {
			fmt.Fprintf(r.Progress, "warning: %s: %v\n", url, err)
		} else if err != nil {
			return fmt.Errorf("%s: %w", url, err)
		}
	}
	return r.probe(ctx, r.Client)
}

// probe sends one small request.
func (r *run) probe(ctx context.Context, gateways *client.Client) error {
	s := make(script, seedTokens+1)
	if err := s.write(r.Model, rand.New(rand.NewPCG(r.Seed, 0))); err != nil {
		return err
	}
	trial := &run{Config: Config{Client: gateways}, spec: r.spec}
	q := request{prompt: s[:seedTokens], output: 1}
	if !r.spec.Inexact {
		q.answer = s[seedTokens:]
	}
	switch _, err := trial.stream(ctx, q); {
	case errors.Is(err, errWrong):
		return fmt.Errorf("the cluster's model is not the one expected; give the model flags that it was started with (%w)", err)
	case err != nil:
		return fmt.Errorf("a trial request failed: %w", err)
	}
	return nil
}

// random returns a source of its own for each client, so that one's luck never changes another's.
func (r *run) random(index int) *rand.Rand { return rand.New(rand.NewPCG(r.Seed, 1<<32+uint64(index))) }

func (r *run) closedLoop(ctx context.Context, index int) {
	random := r.random(index)
	at := r.Ramp / time.Duration(r.Streams) * time.Duration(index)
	for r.await(ctx, at) {
		served := r.converse(ctx, random, r.draw(random, at))
		if at = time.Since(r.began); !served {
			at += time.Second/2 + rand.N(time.Second)
		}
	}
}

func (r *run) openLoop(ctx context.Context, clients *sync.WaitGroup) (err error) {
	random := r.random(r.Streams)
	r.arrivals(random, func(a Arrival) bool {
		if !r.await(ctx, a.At) {
			return false
		}
		if r.open.Load() >= maxInFlight {
			err = fmt.Errorf("%d clients are active at once; lower the rate", maxInFlight)
			return false
		}
		own := rand.New(rand.NewPCG(r.Seed, random.Uint64()))
		clients.Go(func() { r.converse(ctx, own, a) })
		return true
	})
	return err
}

// await waits for a time of the run, and reports whether a request may be sent then.
func (r *run) await(ctx context.Context, at time.Duration) bool {
	return at < r.Duration && Sleep(ctx, at-time.Since(r.began))
}

func (r *run) showProgress(ctx context.Context) {
	for before := int64(0); Sleep(ctx, progressEvery); {
		now := r.report(0, 0)
		fmt.Fprintf(r.Progress, "%5.0f s  %d open, %.0f tokens/s, %d completed, %d refused, %d failed, %d wrong, worst extra wait %.0f ms\n",
			time.Since(r.began).Seconds(), r.open.Load(), float64(now.Tokens-before)/progressEvery.Seconds(),
			now.Completed, now.Refused, now.Failed, now.Wrong, now.ExtraWait.Max)
		before = now.Tokens
	}
}

// watchSelf measures this process's own stalls, which would pass for the cluster's.
func (r *run) watchSelf(ctx context.Context) {
	const tick = 10 * time.Millisecond
	for last := time.Now(); Sleep(ctx, tick); last = time.Now() {
		runtime.Gosched() // a timer jumps the queue for a core, and a client does not
		r.stalls.add(time.Since(last) - tick)
	}
}

// Sleep waits for d, or until ctx ends, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
