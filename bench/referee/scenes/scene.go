package scenes

import (
	"context"
	"fmt"
	"math/rand/v2"
	"referee/oracle"
	"referee/testbed"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A scene is one cluster, its clients and a script of faults, in a process of its own.
type scene struct {
	options
	random  *rand.Rand // for the script's goroutine only
	model   oracle.Model
	site    testbed.Site
	token   string // the operator's
	prompts []*prompt

	network  *testbed.Network
	machines map[testbed.Role][]*testbed.Machine
	nodes    []*node
	gateways []string
	url      func(gateway string) string
	wanted   func() []string // the names that should be serving

	// cursorsStayHome keeps clients from taking a cursor to another gateway, since it may be of another release.
	cursorsStayHome bool
	// twoReleases is set if an older release answers some of the requests.
	twoReleases bool
	// fewResumes keeps clients from resuming unforced, which could use up their signed resumes.
	fewResumes bool
	// harmless means that no fault of the scene lets a step run twice.
	harmless bool
	apiKey   atomic.Pointer[string] // for new requests

	clients     sync.WaitGroup
	loadContext context.Context
	stopLoad    context.CancelFunc
	tokens      atomic.Int64 // that streams have delivered
	statusTurn  sync.Mutex   // keeps samples in the order in which they were taken

	mu        sync.Mutex
	rec       Record
	processes []*process
	watchers  sync.WaitGroup // of the processes
	err       error
}

// play runs a script, and leaves no process behind however that ends.
func (s *scene) play(script func(*scene)) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	go testbed.WatchStalls(ctx, s.noteStall)
	s.together(func() {
		s.connect()
		script(s)
	})
	s.hangUp()
	for _, p := range s.processes {
		p.kill()
	}
	s.watchers.Wait()
	s.closeFaults(true)
}

func (s *scene) now() time.Duration { return time.Since(s.rec.Began) }

func (s *scene) together(scripts ...func()) {
	var group sync.WaitGroup
	for _, script := range scripts {
		group.Go(script)
	}
	group.Wait()
}

// abort ends the calling script. What was recorded so far is still judged.
func (s *scene) abort(err error) {
	s.mu.Lock()
	if s.err == nil {
		s.err = fmt.Errorf("at %.2f s: %w", s.now().Seconds(), err)
	}
	s.mu.Unlock()
	runtime.Goexit()
}

func (s *scene) must(err error) {
	if err != nil {
		s.abort(err)
	}
}

// read records a figure for the judge.
func (s *scene) read(promise string, value, most float64, format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rec.Readings = append(s.rec.Readings, Reading{promise, fmt.Sprintf(format, args...), s.now(), value, most})
}

// expect records whether something held. The text says what it means if not.
func (s *scene) expect(promise string, held bool, format string, args ...any) {
	value := 1.0
	if held {
		value = 0
	}
	s.read(promise, value, 0, format, args...)
}

func (s *scene) note(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rec.Notes = append(s.rec.Notes, fmt.Sprintf(format, args...))
}

// poll returns the seconds until done, which pass the limit if it never was.
func poll(limit time.Duration, done func() bool) float64 {
	began := time.Now()
	for !done() && time.Since(began) <= limit {
		time.Sleep(200 * time.Millisecond)
	}
	return time.Since(began).Seconds()
}

// noteStall notes when this process could not run. That excuses nothing, but helps to read a verdict.
func (s *scene) noteStall(stall time.Duration) {
	if stall > 100*time.Millisecond {
		s.note("the checker itself stalled for %d ms at %.2f s", stall.Milliseconds(), (s.now() - stall).Seconds())
	}
}

func pick[T any](s *scene, from []T) T { return from[s.random.IntN(len(from))] }

// shuffled runs steps in the seed's order, and lets the cluster get over each.
func (s *scene) shuffled(steps ...func()) {
	for _, i := range s.random.Perm(len(steps)) {
		steps[i]()
		s.settle()
		s.rest()
	}
}

// rest leaves time for lost copies to be remade, and varies where in a lease the next fault falls.
func (s *scene) rest() { time.Sleep(time.Second + time.Duration(s.random.IntN(500))*time.Millisecond) }
