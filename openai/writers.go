package openai

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

// streamsPerWriter is how long the line may get before another writer starts. A write takes about
// 10 µs, so a token waits in line for about 10 ms at most.
const streamsPerWriter = 1024

// writers sends the tokens of every stream, from as few goroutines as can keep up.
//
// The write to the socket is most of a token's cost. A goroutine for each stream pays it for every
// token, on as many cores as that takes. Here a stream with news joins a line, and at its turn gets
// one write for all that it has by then. So a token that finds the line empty goes at once, and
// writes are shared only under load, with no timer.
type writers struct {
	line    chan *eventStream
	extra   atomic.Int32
	most    int32
	stop    func()
	stopped <-chan struct{}

	throttle *throttle
	silences silences
	// otherWait is a time.Duration: what a token waits for the CPU or in the network, however short the line is.
	otherWait atomic.Int64
}

// startWriters tells noteWait how long streams wait in line.
func startWriters(noteWait func(time.Duration)) *writers {
	ctx, stop := context.WithCancel(context.Background())
	w := &writers{
		line: make(chan *eventStream, maxConnections), most: int32(runtime.GOMAXPROCS(0) - 1),
		stop: stop, stopped: ctx.Done(), throttle: newThrottle(),
	}
	go func() {
		lap := lap{report: func(wait time.Duration) { noteWait(max(wait, time.Duration(w.otherWait.Load()))) }}
		for {
			select {
			case s := <-w.line:
				w.recruit()
				lap.advance(len(w.line) / int(w.extra.Load()+1))
				w.serve(s)
			case <-ctx.Done():
				return
			}
		}
	}()
	return w
}

func (w *writers) serve(s *eventStream) {
	w.throttle.await(len(w.line))
	s.rejoined.Store(false)
	s.trySendNews()
}

// rejoin puts a stream in line for the tokens that its last write had no room for.
func (w *writers) rejoin(s *eventStream) {
	if s.rejoined.Swap(true) {
		return
	}
	select {
	case w.line <- s:
	default: // a writer must not wait for its own line
		go func() {
			select {
			case w.line <- s:
			case <-w.stopped:
			}
		}()
	}
}

// recruit starts another writer if the line is long.
func (w *writers) recruit() {
	if n := w.extra.Load(); len(w.line) > int(n+1)*streamsPerWriter && n < w.most && w.extra.CompareAndSwap(n, n+1) {
		go w.help()
	}
}

// help writes until the line is short again.
func (w *writers) help() {
	defer w.extra.Add(-1)
	for len(w.line) > streamsPerWriter/2 {
		select {
		case s := <-w.line:
			w.serve(s)
		default:
		}
	}
}

// lap times how long a writer takes for its part of the line, which is what the last in it waits.
type lap struct {
	report       func(time.Duration)
	began        time.Time
	length, left int
}

// advance counts one write, with some more in line.
func (l *lap) advance(inLine int) {
	if l.left--; l.left > 0 {
		return
	}
	now := time.Now()
	if l.length == 0 {
		l.began = now // the time since was idle
	}
	l.report(now.Sub(l.began))
	l.began, l.length, l.left = now, inLine, inLine
}
