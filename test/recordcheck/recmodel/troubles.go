package main

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"fernhollow.example/baton/model"
)

// Each signal strikes the engine's next call of its kind. The checker's troubles.go has the same numbers.
const (
	slowCall syscall.Signal = 40 + iota
	slowEngine
	hangCall
	failCall
	crashCall
	slowTransfer
	hangTransfer
	failTransfer
	spinCall
)

type troubles struct {
	calls, transfers chan os.Signal
	slowUntil        time.Time
}

func watchSignals() *troubles {
	t := &troubles{calls: make(chan os.Signal, 4), transfers: make(chan os.Signal, 4)}
	signal.Notify(t.calls, slowCall, slowEngine, hangCall, failCall, crashCall, spinCall)
	signal.Notify(t.transfers, slowTransfer, hangTransfer, failTransfer)
	return t
}

func (t *troubles) inRun() error {
	if time.Now().Before(t.slowUntil) {
		time.Sleep(100 * time.Millisecond)
	}
	return t.suffer(t.calls)
}

func (t *troubles) inTransfer() error { return t.suffer(t.transfers) }

func (t *troubles) suffer(signals chan os.Signal) error {
	if len(signals) == 0 {
		return nil
	}
	switch <-signals {
	case slowCall, slowTransfer:
		time.Sleep(1500 * time.Millisecond)
	case slowEngine:
		t.slowUntil = time.Now().Add(4 * time.Second)
	case hangCall, hangTransfer:
		noteFailure(0)
		time.Sleep(time.Hour)
	case spinCall:
		noteFailure(0)
		for rounds := uint64(1); rounds != 0; {
			rounds++
		}
	case failCall, failTransfer:
		noteFailure(0)
		return errors.New("a passing fault")
	case crashCall:
		noteFailure(0)
		return model.ErrEngineCrashed
	}
	return nil
}

// noteFailure takes the seed of the request that is at fault, or 0.
func noteFailure(seed uint64) {
	if file, err := create("failures"); err == nil {
		fmt.Fprintln(file, time.Now().UnixNano(), seed>>1)
		file.Close()
	}
}
