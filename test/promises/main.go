// Command promises records what clients of a real baton cluster send and get back while its nodes
// fail, and judges the record against each documented promise. It needs Linux and root.
package main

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
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// insideVariable names the scene that a process was started to play, in a namespace of its own.
const insideVariable = "PROMISES_SCENE"

type options struct {
	baton, old string
	seed       uint64
}

func main() {
	var o options
	flag.StringVar(&o.baton, "baton", "", "the program to check")
	flag.StringVar(&o.old, "old", "", "an older release, to upgrade from")
	flag.Uint64Var(&o.seed, "seed", 1, "picks requests, victims and their order; an odd one adds --tls")
	list := flag.String("scenes", strings.Join(sceneNames(), ","), "the scenes to play")
	parallel := flag.Int("parallel", 6, "how many scenes play at once")
	keep := flag.Bool("keep", false, "keep the records and logs even if every promise held")
	flag.Parse()

	var err error
	if name := os.Getenv(insideVariable); name != "" {
		err = playInside(name, o)
	} else {
		err = run(o, strings.Split(*list, ","), *parallel, *keep)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "promises:", err)
		os.Exit(1)
	}
}

func run(o options, chosen []string, parallel int, keep bool) (err error) {
	for _, name := range chosen {
		if !slices.Contains(sceneNames(), name) {
			return fmt.Errorf("there is no scene %q", name)
		}
	}
	if o.baton == "" || parallel < 1 {
		return errors.New("give -baton, and a -parallel of at least 1")
	}
	if o.baton, err = filepath.Abs(o.baton); err != nil {
		return err
	}
	if o.old == "" {
		chosen = slices.DeleteFunc(chosen, func(name string) bool { return name == "upgrade" })
	} else if o.old, err = filepath.Abs(o.old); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "promises-")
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
	cmd := exec.CommandContext(ctx, "/proc/self/exe", "-baton", o.baton, "-old", o.old, "-seed", fmt.Sprint(o.seed))
	cmd.Dir, cmd.Stderr, cmd.Env = dir, os.Stderr, append(os.Environ(), insideVariable+"="+name)
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL, Setpgid: true}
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
		model:    model{stages: stages, work: 200, stateBytes: 256, activationBytes: 64},
		rec:      Record{Scene: name, Began: time.Now()},
		dead:     map[int]bool{},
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
