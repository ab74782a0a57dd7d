package spool

import (
	"bytes"
	"io"
	"log/slog"
	"os"
)

// Stderr is the process's standard error.
var Stderr = NewWriter(os.Stderr, func(lines int) { LogDropped(slog.Default(), lines) })

// Writer is an [io.Writer] that neither blocks nor fails. Each write is kept or dropped whole.
type Writer struct {
	to    io.Writer
	queue queue
}

// NewWriter returns a writer to a destination. After a gap in the output, it calls reportDropped
// with the number of writes that are missing.
func NewWriter(to io.Writer, reportDropped func(count int)) *Writer {
	return &Writer{to: to, queue: queue{reportDropped: reportDropped}}
}

func (w *Writer) Write(data []byte) (int, error) {
	kept := bytes.Clone(data)
	w.queue.add(func() {
		_, _ = w.to.Write(kept) // there is nowhere left to report a failure
	})
	return len(data), nil
}

// Flush waits until all output is delivered, or for a second if the destination is stuck.
func (w *Writer) Flush() { w.queue.flush() }
