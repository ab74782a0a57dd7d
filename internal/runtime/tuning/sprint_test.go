package tuning

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestACrowdChangesTheThreadsOnceEachWay(t *testing.T) {
	for most, want := range map[int][]int{8: {8, 2, 8, 2}, 2: nil, 1: nil} {
		synctest.Test(t, func(t *testing.T) {
			var got []int
			s := &Sprinter{usual: 2, most: most, lasts: time.Second, setThreads: func(n int) int { got = append(got, n); return 0 }}
			for range 2 {
				for range 100 {
					s.Sprint()
					time.Sleep(time.Millisecond)
				}
				time.Sleep(time.Second)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			if !slices.Equal(got, want) {
				t.Errorf("with %d cores the threads went %v, want %v", most, got, want)
			}
		})
	}
}
