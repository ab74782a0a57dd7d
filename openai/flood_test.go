package openai

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestACrowdBeginsInTurnsAndProbesAndResumesPassIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line, begun := newTurns(), atomic.Int32{}
		go line.give(t.Context(), func() {
			select {
			case <-time.After(time.Second):
			case <-t.Context().Done():
			}
		})
		for range 3 * requestsPerTurn {
			go func() {
				line.await([]byte(postHeader(100)))
				begun.Add(1)
			}()
		}
		for turn := range int32(3) {
			synctest.Wait()
			began := time.Now()
			line.await([]byte("GET /livez HTTP/1.1\r\n"))
			line.await([]byte(from("key\r\n"+cursorHeader+": x", postHeader(100))))
			wantSame(t, []any{begun.Load(), time.Since(began)}, []any{(turn + 1) * requestsPerTurn, time.Duration(0)})
			time.Sleep(time.Second)
		}
	})
}

func TestTheIntakeShrinksForTheFloodingKeyAndComesBack(t *testing.T) {
	i := newIntake()
	greedy, modest := &account{weight: 1, tally: newTally()}, &account{weight: 1, tally: newTally()}
	period := func(cpuWait time.Duration) (taken int) {
		for range 1000 {
			if i.take(greedy) {
				taken++
			}
		}
		if !i.take(modest) {
			t.Errorf("after %d requests of the flooding key, the other was refused", taken)
		}
		i.observe(cpuWait)
		return taken
	}
	wantSame(t, []int{period(maxCPUWait), period(time.Second)}, []int{1000, 1000})
	for range 10 {
		period(time.Second)
	}
	if taken := period(0); taken == 0 || taken > leastIntake {
		t.Errorf("a starved server read %d requests of the flooding key", taken)
	}
	for range 100 {
		period(0)
	}
	wantSame(t, period(0), 1000)
}

func TestAStarvedServerRefusesUnparsedButTakesResumes(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	events := c.front().post(ask(everything)).events()
	resume := askf(everything+`,"seen_token_ids":%v`, summarize(t, events[0]).tokens)
	f := c.front(func(s *Server) { s.mayParse = func(*account) bool { return false } })

	refused := f.post("not even JSON")
	refused.wantError(http.StatusTooManyRequests, "overloaded")
	wantSame(t, refused.Close, false)
	f.post(resume, cursorHeader, "forged").wantError(http.StatusTooManyRequests, "overloaded")
	rest := f.post(resume, cursorHeader, cursorLine.FindStringSubmatch(events[0])[1]).events()
	wantSame(t, transcript(t, rest...), transcript(t, events[1:]...))
}

func TestAStarvedWriterReportsItsWaitThoughItsLineIsShort(t *testing.T) {
	waits := make(chan time.Duration, 1)
	w := startWriters(func(wait time.Duration) { waits <- wait })
	defer w.stop()
	w.otherWait.Store(int64(time.Hour))
	stream := &eventStream{writers: w}
	stream.mu.Lock() // Its turn then sends nothing.
	w.line <- stream
	wantSame(t, <-waits, time.Hour)
}

// A gateway that parses 64 requests a turn answered 3,500 a second up to 3.8 s late.
func TestALineOfRequestsIsNoticedAndItsRefusalsGoFaster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd, turnTime = 10_000, 50 * time.Millisecond
		line, i, a := newTurns(), newIntake(), &account{weight: 1, alone: true, tally: newTally()}
		go line.give(t.Context(), func() {
			i.observe(line.endPeriod())
			select {
			case <-time.After(turnTime):
			case <-t.Context().Done():
			}
		})
		began := time.Now()
		var requests sync.WaitGroup
		for range crowd {
			requests.Go(func() {
				line.await([]byte(postHeader(100)))
				if !i.take(a) {
					line.refused.Add(1)
				}
			})
		}
		requests.Wait()
		if took := time.Since(began); took > crowd/requestsPerTurn*turnTime/2 {
			t.Errorf("the last request was answered after %v", took)
		}
	})
}
