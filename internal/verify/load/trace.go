package load

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxTraceRows and maxTraceBlocks bound a trace's memory at about 3 GB.
	maxTraceRows   = 30_000_000
	maxTraceBlocks = 100_000_000
	maxRowBytes    = 1 << 20
	// maxTraceSpan catches a mistyped date, and keeps the slowest replay within a [time.Duration].
	maxTraceSpan = 90 * 24 * time.Hour
)

var (
	errTooManyRows = fmt.Errorf("the trace has more than %d requests", maxTraceRows)
	errLongRow     = fmt.Errorf("a row is longer than %d bytes", maxRowBytes)
	errLongSpan    = fmt.Errorf("this is over %.0f days from the first request", maxTraceSpan.Hours()/24)
)

// Arrival is one request of a trace.
type Arrival struct {
	// At counts from the trace's first request.
	At time.Duration
	// Prompt and Output are lengths in tokens.
	Prompt, Output int
	// Blocks, if the trace has them, name each BlockTokens of the prompt, by default 512. Equal names are equal tokens.
	Blocks      []uint64
	BlockTokens int
}

func (a Arrival) blockSize() int { return cmp.Or(a.BlockTokens, blockTokens) }

func (a Arrival) namesBlocks() bool { return len(a.Blocks) > 0 }

// ReadTrace reads a trace in Mooncake's or Bailian's JSON lines, or a table with Azure's or BurstGPT's columns.
// It returns the requests in time order, and says on notes what it had to make up for.
func ReadTrace(in io.Reader, notes io.Writer) ([]Arrival, error) {
	text := newLines(in)
	text.nextFilled()
	read := readTable
	if strings.HasPrefix(strings.TrimSpace(text.line), "{") {
		read = readJSON
	}
	trace, err := read(text, notes)
	if err = cmp.Or(text.err, err); err != nil {
		return nil, err
	}
	rows := len(trace)
	trace = slices.DeleteFunc(trace, func(a Arrival) bool { return a.Prompt == 0 })
	if len(trace) < rows {
		fmt.Fprintf(notes, "%d of the trace's requests had no prompt, and are left out\n", rows-len(trace))
	}
	if len(trace) == 0 {
		return nil, errors.New("the trace has no requests")
	}
	slices.SortStableFunc(trace, func(a, b Arrival) int { return cmp.Compare(a.At, b.At) })
	first, silent := trace[0].At, 0
	for i := range trace {
		trace[i].At -= first
		if trace[i].Output == 0 {
			trace[i].Output = 1
			silent++
		}
	}
	if silent > 0 {
		fmt.Fprintf(notes, "%d of the trace's requests had no output; each asks for 1 token, so that its prompt is still read\n", silent)
	}
	return trace, nil
}

// lines is a text with any of the three line ends.
type lines struct {
	scanner *bufio.Scanner
	line    string
	number  int
	err     error
}

func newLines(in io.Reader) *lines {
	scanner := bufio.NewScanner(transform.NewReader(in, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, maxRowBytes)
	scanner.Split(splitLines)
	return &lines{scanner: scanner}
}

// splitLines is [bufio.ScanLines], except that a carriage return alone ends a line too.
func splitLines(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if end := bytes.IndexAny(data, "\r\n"); end >= 0 && end+1 < len(data) && data[end] == '\r' && data[end+1] != '\n' {
		return end + 1, data[:end], nil
	}
	return bufio.ScanLines(data, atEOF)
}

func (l *lines) next() bool {
	if l.err != nil {
		return false
	}
	more := l.scanner.Scan()
	l.line = l.scanner.Text()
	l.number++
	if l.err = l.scanner.Err(); errors.Is(l.err, bufio.ErrTooLong) {
		l.err = onLine(l.number, errLongRow)
	}
	return more
}

// nextFilled skips lines that hold nothing.
func (l *lines) nextFilled() bool {
	for l.next() {
		if strings.TrimSpace(l.line) != "" {
			return true
		}
	}
	return false
}

func onLine(number int, err error) error { return fmt.Errorf("line %d: %w", number, err) }
