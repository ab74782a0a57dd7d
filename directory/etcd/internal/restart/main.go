// Restart kills a whole fleet together with its directory, starts it again, and times how long it waits for its names.
//
// The three members and the gateways are real. The stages are nodes with no model, each with a client and connections
// of its own, so that one host can run thousands. It needs Linux.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/procfs"

	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/key"
)

type options struct {
	Stages   int           `default:"2000"`
	Gateways int           `default:"84"`
	Folders  bool          `default:"true" negatable:"" help:"Gateways keep their folders. With none, every name stays reserved."`
	Limit    time.Duration `default:"40s" help:"How long the names may take."`

	Play      string   `hidden:"" help:"Be one process of gateways, or of stages in their first or second life."`
	First     int      `hidden:""`
	Folder    string   `hidden:""`
	Endpoints []string `hidden:""`
}

const (
	// perProcess is the most stages in one process, which needs several descriptors for each.
	perProcess = 500
	// afterwards is how long the members' CPU is measured once all have names.
	afterwards = 3 * time.Second
)

func (o options) keyFile() string { return filepath.Join(o.Folder, "key") }

func (o options) Validate() error {
	if o.Stages < 1 || o.Gateways < 1 {
		return errors.New("--stages and --gateways must be above zero")
	}
	return nil
}

func main() {
	testbed.RunIfMember()
	var opts options
	parsed := kong.Parse(&opts)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if opts.Play != "" {
		parsed.FatalIfErrorf(play(ctx, opts))
	} else {
		parsed.FatalIfErrorf(run(ctx, opts))
	}
}

func run(ctx context.Context, opts options) (err error) {
	if opts.Folder, err = os.MkdirTemp("", "baton-restart"); err != nil {
		return err
	}
	defer os.RemoveAll(opts.Folder)
	if err := key.Generate().Save(opts.keyFile()); err != nil {
		return err
	}
	members, err := testbed.New(3, opts.Folder, opts.keyFile(), nil)
	if err != nil {
		return err
	}
	defer members.Kill()
	opts.Endpoints = members.Endpoints()
	f := &fleet{opts: opts}
	defer f.kill()
	if err := f.firstLife(ctx, members); err != nil {
		return err
	}
	members.Kill()
	f.kill()
	if !opts.Folders {
		if err := os.RemoveAll(filepath.Join(opts.Folder, gatewayFolders)); err != nil {
			return err
		}
	}
	return f.secondLife(ctx, members)
}

// fleet is the processes that play stages and gateways. Each prints a line when one of those has got a name.
type fleet struct {
	opts      options
	processes []*exec.Cmd
	news      chan string
}

func (f *fleet) firstLife(ctx context.Context, members testbed.Cluster) error {
	f.news = make(chan string, 4*(f.opts.Stages+f.opts.Gateways))
	if err := errors.Join(members.Start(), f.start(ctx, playGateways, 0)); err != nil {
		return err
	}
	if _, err := f.await(ctx, map[string]int{gatewayNamed: f.opts.Gateways}); err != nil {
		return err
	}
	if err := f.startStages(ctx, playFirstLife); err != nil {
		return err
	}
	_, err := f.await(ctx, map[string]int{stageNamed: f.opts.Stages})
	return err
}

func (f *fleet) secondLife(ctx context.Context, members testbed.Cluster) error {
	f.news = make(chan string, cap(f.news))
	if err := errors.Join(members.Start(), f.start(ctx, playGateways, 0), f.startStages(ctx, playSecondLife)); err != nil {
		return err
	}
	wanted := map[string]int{stageNamed: f.opts.Stages, gatewayNamed: f.opts.Gateways}
	if !f.opts.Folders {
		wanted = map[string]int{stageIsGuest: f.opts.Stages, gatewayIsGuest: f.opts.Gateways}
	}
	times, err := f.await(ctx, wanted)
	for _, event := range []string{stageIsGuest, stageNamed, gatewayIsGuest, gatewayNamed} {
		if all := times[event]; len(all) > 0 {
			fmt.Printf("%s: %d; first, half, 90%% and all after %.1f / %.1f / %.1f / %.1f s\n", event, len(all), all[0], all[len(all)/2], all[len(all)*9/10], slices.Max(all))
		}
	}
	used := cpuSeconds(members)
	time.Sleep(afterwards)
	fmt.Printf("the members used %.1f s of CPU, and then %.2f cores\n", used, (cpuSeconds(members)-used)/afterwards.Seconds())
	return err
}

func (f *fleet) startStages(ctx context.Context, life string) (err error) {
	for first := 0; first < f.opts.Stages && err == nil; first += perProcess {
		err = f.start(ctx, life, first)
	}
	return err
}

func (f *fleet) start(ctx context.Context, part string, first int) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	process := exec.CommandContext(ctx, program, "--play", part, "--first", fmt.Sprint(first), "--stages", fmt.Sprint(f.opts.Stages),
		"--gateways", fmt.Sprint(f.opts.Gateways), "--folder", f.opts.Folder, "--endpoints", strings.Join(f.opts.Endpoints, ","))
	process.Stderr = os.Stderr
	output, err := process.StdoutPipe()
	if err := errors.Join(err, process.Start()); err != nil {
		return err
	}
	f.processes = append(f.processes, process)
	go func(news chan<- string) {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			news <- lines.Text()
		}
	}(f.news)
	return nil
}

// await returns the seconds after which each event came, once it has as many of each as are wanted.
func (f *fleet) await(ctx context.Context, wanted map[string]int) (map[string][]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, f.opts.Limit)
	defer cancel()
	times := map[string][]float64{}
	for began := time.Now(); len(wanted) > 0; {
		select {
		case <-ctx.Done():
			return times, fmt.Errorf("still waiting for %v: %w", wanted, ctx.Err())
		case event := <-f.news:
			if times[event] = append(times[event], time.Since(began).Seconds()); len(times[event]) == wanted[event] {
				delete(wanted, event)
			}
		}
	}
	return times, nil
}

func (f *fleet) kill() {
	for _, process := range f.processes {
		_ = process.Process.Kill() // it may have failed already
		_ = process.Wait()
	}
	f.processes = nil
}

// cpuSeconds leaves out a member that has exited.
func cpuSeconds(members testbed.Cluster) (seconds float64) {
	for _, member := range members {
		if process, err := procfs.NewProc(member.PID()); err == nil {
			stat, _ := process.Stat()
			seconds += stat.CPUTime()
		}
	}
	return seconds
}
