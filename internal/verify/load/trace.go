package load

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxTraceRows bounds a trace's memory at about 1 GB.
const maxTraceRows = 30_000_000

// traceColumns are those of the Azure LLM inference traces.
var traceColumns = [...]string{"TIMESTAMP", "ContextTokens", "GeneratedTokens"}

// Arrival is one request of a trace.
type Arrival struct {
	// At counts from the trace's first request.
	At time.Duration
	// Prompt and Output are lengths in tokens.
	Prompt, Output int
}

// ReadTrace reads a CSV file with the columns TIMESTAMP, ContextTokens and GeneratedTokens, in any
// order and among any others. It returns the requests in time order.
func ReadTrace(in io.Reader) ([]Arrival, error) {
	rows := newRows(in)
	var (
		header *traceHeader
		trace  []Arrival
		origin time.Time
	)
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		var (
			at      time.Time
			arrival Arrival
		)
		switch {
		case strings.TrimSpace(strings.Join(row, "")) == "":
		case header == nil:
			header, err = parseTraceHeader(row)
		case len(trace) == maxTraceRows:
			err = fmt.Errorf("the trace has more than %d requests", maxTraceRows)
		default:
			if at, arrival, err = header.parse(row); len(trace) == 0 {
				origin = at
			}
			arrival.At = at.Sub(origin)
			trace = append(trace, arrival)
		}
		if err != nil {
			line, _ := rows.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
	if len(trace) == 0 {
		return nil, errors.New("the trace has no requests")
	}
	slices.SortStableFunc(trace, func(a, b Arrival) int { return cmp.Compare(a.At, b.At) })
	first := trace[0].At
	for i := range trace {
		trace[i].At -= first
	}
	return trace, nil
}

// newRows splits rows at whichever of a comma, a semicolon and a tab comes first.
func newRows(in io.Reader) *csv.Reader {
	text := bufio.NewReader(transform.NewReader(in, unicode.BOMOverride(transform.Nop)))
	rows := csv.NewReader(text)
	start, _ := text.Peek(text.Size()) // a short file is no error, and Read meets any other again
	if i := bytes.IndexAny(start, ",;\t"); i >= 0 {
		rows.Comma = rune(start[i])
	}
	rows.TrimLeadingSpace, rows.FieldsPerRecord = rows.Comma != '\t', -1
	return rows
}

type traceHeader struct {
	width   int
	columns [len(traceColumns)]int
}

func parseTraceHeader(row []string) (*traceHeader, error) {
	h := &traceHeader{width: len(row)}
	for i, name := range traceColumns {
		h.columns[i] = slices.IndexFunc(row, func(cell string) bool { return strings.EqualFold(strings.TrimSpace(cell), name) })
		if h.columns[i] < 0 {
			return nil, fmt.Errorf("no column %s in %.80q; the file must begin with a header such as %s",
				name, strings.Join(row, ","), strings.Join(traceColumns[:], ","))
		}
	}
	return h, nil
}

func (h *traceHeader) parse(row []string) (at time.Time, arrival Arrival, err error) {
	// An unquoted 1,020 would otherwise be read as two lengths.
	if len(row) <= slices.Max(h.columns[:]) || strings.Join(row[min(h.width, len(row)):], "") != "" {
		return at, arrival, fmt.Errorf("%d fields, but the header has %d", len(row), h.width)
	}
	cell := func(i int) string { return strings.TrimSpace(row[h.columns[i]]) }
	for i, length := range []*int{&arrival.Prompt, &arrival.Output} {
		if *length, err = strconv.Atoi(strings.TrimSuffix(cell(i+1), ".0")); err != nil || *length < 1 || *length > maxLength {
			return at, arrival, fmt.Errorf("%s is %.40q, want plain digits from 1 to %d", traceColumns[i+1], cell(i+1), maxLength)
		}
	}
	for _, layout := range []string{time.DateTime, time.DateTime + "Z07:00"} {
		if at, err = time.Parse(layout, strings.Replace(cell(0), "T", " ", 1)); err == nil {
			return at, arrival, nil
		}
	}
	return at, arrival, fmt.Errorf("%s is %.40q, want a time such as 2023-11-16 18:15:46.68", traceColumns[0], cell(0))
}
