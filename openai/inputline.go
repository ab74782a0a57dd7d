package openai

import (
	"context"
	"os"
	"syscall"
)

// inputLine lets one goroutine stand in the line of the process's input. It sends itself a byte through a
// pipe, which waits as a token from a stage does: in the poller, and then in the scheduler. A timer or
// a channel would not do, since Go runs what they wake first.
type inputLine struct {
	reader syscall.RawConn
	writer *os.File
}

func openInputLine(ctx context.Context) (*inputLine, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _, _ = reader.Close(), writer.Close() })
	raw, _ := reader.SyscallConn() // It fails only for a nil file.
	return &inputLine{raw, writer}, nil
}

// wait returns once the input that was ready before it has been attended to, or the line's context has ended.
func (l *inputLine) wait() {
	sent := false
	_ = l.reader.Read(func(fd uintptr) (done bool) {
		if sent {
			_, _ = syscall.Read(int(fd), make([]byte, 1))
			return true
		}
		_, err := l.writer.WriteString("!")
		sent = true
		return err != nil
	})
}
