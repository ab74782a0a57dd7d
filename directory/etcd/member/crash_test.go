package member

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/internal/sys/spool"
)

type slowOutput struct{ lines atomic.Int64 }

func (o *slowOutput) Write(data []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	o.lines.Add(1)
	return len(data), nil
}

func TestLastWordsReachStandardError(t *testing.T) {
	output, usual := &slowOutput{}, spool.Stderr
	spool.Stderr = spool.NewWriter(output, func(int) {})
	defer func() { spool.Stderr = usual }()
	m := &Member{}
	m.log, m.flushLog = spool.Logger(slog.New(slog.NewTextHandler(spool.Stderr, nil)))
	m.log.Error("the disk is full")
	m.beforeCrash(&server{}, syscall.ENOSPC)
	if output.lines.Load() != 1 {
		t.Error("the process would end before its last line was written")
	}
}
