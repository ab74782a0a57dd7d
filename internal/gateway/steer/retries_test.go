package steer

import (
	"testing"
	"time"
)

func TestRetryLine(t *testing.T) {
	const now, room, spacing = time.Hour, time.Second, 100 * time.Millisecond
	var line retryLine
	bySecond := map[time.Duration]int{}
	for range 3000 {
		bySecond[line.join(room, spacing, 0, now).Truncate(time.Second)]++
	}
	for second, clients := range bySecond {
		if second < room || second > maxRetryLine || clients > 110 {
			t.Errorf("%d of 3000 clients come back after %v", clients, second)
		}
	}
	if modest, other := line.join(room, spacing, 1, now), line.join(room, spacing, 0, now); modest != room || other < 5*room {
		t.Errorf("a modest client waits %v, and another %v", modest, other)
	}
	if wait := line.join(room, spacing, 0, now+maxRetryLine); wait != room {
		t.Errorf("once the line has ended, a client waits %v", wait)
	}
}
