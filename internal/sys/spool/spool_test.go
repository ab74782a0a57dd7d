package spool

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// stuck takes no output until it is opened.
type stuck struct {
	open chan struct{}
	got  bytes.Buffer
}

func (s *stuck) Write(data []byte) (int, error) {
	<-s.open
	return s.got.Write(data)
}

func TestAStuckDestinationLosesOnlyWhatDoesNotFitAndIsTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		to := &stuck{open: make(chan struct{})}
		w := NewWriter(to, func(count int) { fmt.Fprintf(to, "dropped %d\n", count) })
		fmt.Fprintln(w, "first")
		synctest.Wait()
		want := "first\n"
		for i := range capacity + 7 {
			fmt.Fprintln(w, i)
			if i < capacity {
				want += fmt.Sprintln(i)
			}
		}
		began := time.Now()
		w.Flush()
		if waited := time.Since(began); waited != flushTimeout {
			t.Errorf("Flush waited %v, want %v", waited, flushTimeout)
		}

		close(to.open)
		w.Flush()
		if got := to.got.String(); got != want+"dropped 7\n" {
			t.Errorf("the output has %d bytes and ends in %q", len(got), got[max(len(got)-30, 0):])
		}
	})
}

func TestARecordKeepsTheValuesThatItWasLoggedWith(t *testing.T) {
	to := &stuck{open: make(chan struct{})}
	logger, flush := Logger(slog.New(slog.NewTextHandler(to, nil)))
	names := []string{"before"}
	logger.Info("stuck")
	logger.With("node", 1).Info("lost", "names", names)
	names[0] = "after"
	close(to.open)
	flush()
	if got := to.got.String(); !strings.HasSuffix(got, "msg=lost node=1 names=[before]\n") {
		t.Errorf("the log is %q", got)
	}
}
