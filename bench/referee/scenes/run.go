// Package scenes records what clients of a real cluster send and get back while scripts break it,
// and judges the record against each documented promise. It needs root.
package scenes

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"referee/oracle"
	"referee/testbed"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Command is the referee's argument that leads to [Main].
const Command = "scenes"

// insideVariable names the scene that a process was started to play, in a namespace of its own.
const insideVariable = "REFEREE_SCENE"

type options struct {
	baton, old   string
	sameProtocol bool
	seed         uint64
}

// Main plays the scenes that the arguments ask for, and returns the exit code.
func Main(args []string) int {
	var o options
	flags := flag.NewFlagSet("referee scenes", flag.ExitOnError)
	flags.StringVar(&o.baton, "baton", "bin/baton", "the program under test")
	flags.StringVar(&o.old, "old", "", "an older release, to upgrade from")
	flags.BoolVar(&o.sameProtocol, "same-protocol", false, "-old speaks the same protocol, so the scene rolling starts from it")
	flags.Uint64Var(&o.seed, "seed", 1, "picks requests, victims and their order; an odd one adds --tls")
	list := flags.String("scenes", strings.Join(sceneNames(), ","), "the scenes to play")
	parallel := flags.Int("parallel", 6, "how many scenes play at once")
	keep := flags.Bool("keep", false, "keep the records and logs even if every promise held")
	_ = flags.Parse(args) // it exits on an error

	var err error
	if name := os.Getenv(insideVariable); name != "" {
		err = playInside(name, o)
	} else if flags.NArg() > 0 {
		err = fmt.Errorf("unexpected argument %q; name scenes with -scenes", flags.Arg(0))
	} else {
		err = run(o, strings.Split(*list, ","), *parallel, *keep)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "referee:", err)
		return 1
	}
	return 0
}

func run(o options, chosen []string, parallel int, keep bool) (err error) {
	for _, name := range chosen {
		if !slices.Contains(sceneNames(), name) {
			return fmt.Errorf("there is no scene %q", name)
		}
	}
	if parallel < 1 {
		return errors.New("-parallel must be at least 1")
	}
	if err := testbed.CheckHost(); err != nil {
		return err
	}
	if o.baton, err = filepath.Abs(o.baton); err != nil {
		return err
	}
	if o.old == "" {
		chosen = slices.DeleteFunc(chosen, func(name string) bool { return name == "upgrade" || name == "balanced" })
	} else if o.old, err = filepath.Abs(o.old); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "referee-")
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	began := time.Now()
	results := make([]Result, len(chosen))
	turns := make(chan struct{}, parallel)
	var group sync.WaitGroup
	for i, name := range chosen {
		turns <- struct{}{}
		group.Go(func() {
			results[i] = playOutside(ctx, name, filepath.Join(dir, name), o)
			fmt.Fprintln(os.Stderr, results[i].summary())
			<-turns
		})
	}
	group.Wait()
	fmt.Printf("seed %d, %.0f s\n", o.seed, time.Since(began).Seconds())
	if !report(os.Stdout, results) {
		return fmt.Errorf("a promise broke or a scene did not end; the records and logs are in %s", dir)
	}
	if keep {
		fmt.Println("the records and logs are in", dir)
		return nil
	}
	return os.RemoveAll(dir)
}

// playOutside plays a scene in a child process. Killing that takes its nodes and namespaces with it.
func playOutside(ctx context.Context, name, dir string, o options) Result {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	cmd := testbed.Tied(ctx, "/proc/self/exe", Command, "-baton", o.baton, "-old", o.old,
		fmt.Sprint("-same-protocol=", o.sameProtocol), "-seed", fmt.Sprint(o.seed))
	cmd.Dir, cmd.Stderr, cmd.Env = dir, os.Stderr, append(os.Environ(), insideVariable+"="+name)
	cmd.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	result := Result{Scene: name}
	err := os.Mkdir(dir, 0o700)
	if err == nil {
		var out []byte
		out, err = cmd.Output()
		err = cmp.Or(err, json.Unmarshal(out, &result))
	}
	if err != nil {
		result.Error = err.Error()
	}
	return result
}

func playInside(name string, o options) error {
	s := &scene{
		options:  o,
		random:   rand.New(rand.NewPCG(o.seed, uint64(crc32.ChecksumIEEE([]byte(name))))),
		model:    oracle.Model{Stages: stages, Work: 200, StateBytes: 256, ActivationBytes: 64},
		rec:      Record{Scene: name, Began: time.Now()},
		site:     testbed.Site{Dir: ".", Env: []string{"PATH=" + os.Getenv("PATH")}},
		stopLoad: func() {},
	}
	s.play(scenes[slices.Index(sceneNames(), name)].script)
	s.mu.Lock()
	defer s.mu.Unlock()
	result := Result{
		Scene: name, Took: s.now(), Requests: len(s.rec.Requests), Faults: len(s.rec.Faults),
		Notes: s.rec.Notes, Verdicts: judge(&s.rec),
	}
	if s.err != nil {
		result.Error = s.err.Error()
	}
	record, err := json.Marshal(&s.rec)
	return errors.Join(err, os.WriteFile("record.json", record, 0o600), json.NewEncoder(os.Stdout).Encode(result))
}
