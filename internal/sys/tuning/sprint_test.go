package tuning

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestACrowdMakesOneSprint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun, ended atomic.Int32
		s := &Sprinter{lasts: time.Second, begin: func() func() {
			begun.Add(1)
			return func() { ended.Add(1) }
		}}
		for crowd := range int32(3) {
			for range 100 {
				s.Sprint()
				time.Sleep(time.Millisecond)
			}
			time.Sleep(time.Second)
			if begun.Load() != crowd+1 || ended.Load() != crowd+1 {
				t.Fatalf("%d crowds began %d sprints, of which %d ended", crowd+1, begun.Load(), ended.Load())
			}
		}
	})
}

func TestASprintAddsThreadsUnlessTheEnvironmentSetsThem(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for environment, want := range map[string]int{"": 3, "2": 2} {
		t.Setenv("GOMAXPROCS", environment)
		runtime.GOMAXPROCS(3)
		s := NewSprinter(8, time.Second)
		runtime.GOMAXPROCS(2)
		end := s.begin()
		during := runtime.GOMAXPROCS(0)
		end()
		if after := runtime.GOMAXPROCS(0); during != want || after != 2 {
			t.Errorf("with GOMAXPROCS=%s there were %d threads and then %d, want %d and 2", environment, during, after, want)
		}
	}
}
