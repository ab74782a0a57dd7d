package clock

import (
	"runtime"
	"time"
)

// Alarm wakes one goroutine at a time of this clock.
type Alarm struct {
	timer  *time.Timer
	closed chan struct{}
}

// NewAlarm returns an alarm that is not set.
func NewAlarm() (*Alarm, error) {
	return &Alarm{timer: time.NewTimer(Never), closed: make(chan struct{})}, nil
}

// Set replaces the time of the alarm.
func (a *Alarm) Set(at Time) { a.timer.Reset(at - Now()) }

// Wait returns true when the alarm goes off, and false once it is closed.
func (a *Alarm) Wait() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}

// Yield lets other goroutines run.
func (*Alarm) Yield() { runtime.Gosched() }

// AllowPreemption does nothing, because here the runtime's monitor thread is never asleep for long.
func (*Alarm) AllowPreemption() {}

// Close frees the alarm and ends Wait.
func (a *Alarm) Close() { close(a.closed) }
