package spool

import (
	"bufio"
	"bytes"
	"os"
	"time"
)

const (
	// maxPiece is the most that a pipe passes on in one write, so at most 16 MiB of its output waits.
	maxPiece = 4 << 10
	// lastOutput is how long Close waits for writers that other processes still hold.
	lastOutput = 100 * time.Millisecond
)

// Pipe is a file that is always read, for code that cannot be given a [Writer], such as a child process.
type Pipe struct {
	// File is the end to write to.
	File *os.File

	reader *os.File
	ended  chan struct{}
}

// Pipe returns a pipe whose output goes to the writer in whole lines, so that it mixes with other
// output only between lines.
func (w *Writer) Pipe() (*Pipe, error) {
	reader, file, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	p := &Pipe{File: file, reader: reader, ended: make(chan struct{})}
	go func() {
		defer close(p.ended)
		defer reader.Close()
		pieces := bufio.NewScanner(reader)
		pieces.Buffer(make([]byte, maxPiece), maxPiece)
		pieces.Split(wholeLines)
		for pieces.Scan() {
			_, _ = w.Write(pieces.Bytes()) // it cannot fail
		}
	}()
	return p, nil
}

// wholeLines takes all the lines that have ended. A progress bar ends its own with a carriage return.
func wholeLines(data []byte, atEnd bool) (advance int, piece []byte, err error) {
	end := bytes.LastIndexAny(data, "\n\r") + 1
	if end == 0 && (atEnd || len(data) == maxPiece) {
		end = len(data)
	}
	if end == 0 {
		return 0, nil, nil
	}
	return end, data[:end], nil
}

// Close returns once the writer has been given what was written to the pipe.
func (p *Pipe) Close() {
	p.File.Close()
	_ = p.reader.SetReadDeadline(time.Now().Add(lastOutput)) // it fails only if the reader has ended
	<-p.ended
}
