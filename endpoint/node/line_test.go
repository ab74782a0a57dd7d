package node

import (
	"sync"
	"testing"
	"time"

	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/sys/clock"
)

func TestACrowdDelaysNoSignOfLifeAndFewOtherEvents(t *testing.T) {
	const size = 16 * crowdPlaces
	n := start(t, memory.New(testLease), nil)
	var crowd, arrived sync.WaitGroup
	var served, glancedAfter, doneAfter int
	gathered := make(chan struct{})
	request := func(clock.Time) {
		<-gathered
		if served++; doneAfter == 0 {
			time.Sleep(time.Millisecond) // a lock is fair only among turns that take time
		}
	}
	arrived.Add(size)
	for range size {
		crowd.Go(func() {
			arrived.Done()
			n.DoBatched(request)
		})
	}
	arrived.Wait()
	crowd.Go(func() { n.Glance(func(clock.Time) { glancedAfter = served }) })
	for end := time.Now().Add(5 * time.Second); len(n.line.glance) == 0 && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
	arrived.Add(1)
	crowd.Go(func() {
		arrived.Done()
		n.Do(func(clock.Time) { doneAfter = served })
	})
	arrived.Wait()
	time.Sleep(200 * time.Millisecond) // for all to reach the line
	close(gathered)
	crowd.Wait()
	if glancedAfter > 1 || doneAfter > size/2 {
		t.Errorf("of a crowd of %d, a glance waited for %d and an event for %d", size, glancedAfter, doneAfter)
	}
}

func TestAGlanceNeedsNoOtherEvent(t *testing.T) {
	n := start(t, memory.New(testLease), nil)
	n.Stop(ErrLeft)
	looked := false
	n.Glance(func(clock.Time) { looked = true })
	if !looked {
		t.Error("it returned without looking")
	}
}
