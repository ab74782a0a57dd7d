package load

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// tableLayout is the form of one public trace.
type tableLayout struct {
	// names are those of the columns for the time, the prompt and the output.
	names [3]string
	// inSeconds means that times are numbers. Among dates, a number may be a spreadsheet's count of days.
	inSeconds bool
	// leastPrompt is 0 where failed requests have rows too.
	leastPrompt float64
}

var (
	azure    = tableLayout{names: [...]string{"TIMESTAMP", "ContextTokens", "GeneratedTokens"}, leastPrompt: 1}
	burstGPT = tableLayout{names: [...]string{"Timestamp", "Request tokens", "Response tokens"}, inSeconds: true}
)

// maxTitleLines is how far down a table's header may be.
const maxTitleLines = 50

// readTable reads a CSV file that has a layout's columns in any order and among any others, from the current line on.
func readTable(text *lines, notes io.Writer) ([]Arrival, error) {
	if strings.TrimSpace(text.line) == "" {
		return nil, nil
	}
	header, err := findHeader(text)
	if err != nil {
		return nil, err
	}
	var trace []Arrival
	var times timeColumn = newTimestamps()
	if header.inSeconds {
		times = new(secondCounts)
	}
	above, body := text.number, &tableBody{text: text}
	rows := newRows(body, header.separator)
	for {
		body.rowBytes = 0
		row, err := rows.Read()
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, onLine(above+malformed.StartLine, malformed.Err)
		}
		switch {
		case errors.Is(err, io.EOF):
			return trace, times.apply(trace, notes)
		case err != nil:
			return nil, err
		case strings.TrimSpace(strings.Join(row, "")) == "":
			continue
		case len(trace) == maxTraceRows:
			return nil, errTooManyRows
		}
		line, _ := rows.FieldPos(0)
		arrival, err := header.parse(row, times)
		if err != nil {
			return nil, onLine(above+line, err)
		}
		trace = append(trace, arrival)
	}
}

func newRows(in io.Reader, separator rune) *csv.Reader {
	rows := csv.NewReader(in)
	rows.Comma = separator
	rows.TrimLeadingSpace = separator != '\t'
	rows.FieldsPerRecord = -1
	return rows
}

// tableBody gives the lines below the header to a [csv.Reader], which knows no lone carriage return
// and would follow a stray quote to the end of the file.
type tableBody struct {
	text     *lines
	unread   string
	rowBytes int
}

func (b *tableBody) Read(p []byte) (int, error) {
	if b.unread == "" {
		if !b.text.next() {
			return 0, io.EOF
		}
		b.unread = b.text.line + "\n"
		b.rowBytes += len(b.unread)
	}
	if b.rowBytes > maxRowBytes {
		return 0, onLine(b.text.number, fmt.Errorf("%w; is a quote above it not closed?", errLongRow))
	}
	n := copy(p, b.unread)
	b.unread = b.unread[n:]
	return n, nil
}

type tableHeader struct {
	tableLayout
	separator rune
	width     int
	columns   [3]int
}

// findHeader skips any titles, and stops at the line that names the columns.
func findHeader(text *lines) (tableHeader, error) {
	var fewest []string // the columns missing from the line that is most like a header
	var problem error
	for more, last := true, text.number+maxTitleLines; more && text.number <= last; more = text.nextFilled() {
		for _, separator := range ",;\t" {
			for _, layout := range []tableLayout{azure, burstGPT} {
				header, lacks := parseHeader(text.line, separator, layout)
				if len(lacks) == 0 {
					return header, nil
				}
				if fewest == nil || len(lacks) < len(fewest) {
					fewest = lacks
					problem = onLine(text.number, fmt.Errorf("no column %s in %.80q", lacks[0], text.line))
				}
			}
		}
	}
	return tableHeader{}, fmt.Errorf("%w; a trace is a table with a header such as %s, or one JSON object on each line",
		problem, strings.Join(azure.names[:], ","))
}

var wordBreaks = strings.NewReplacer(" ", "", "_", "", "-", "")

func parseHeader(line string, separator rune, layout tableLayout) (header tableHeader, lacks []string) {
	row, _ := newRows(strings.NewReader(line), separator).Read() // a title need not be valid CSV
	header = tableHeader{tableLayout: layout, separator: separator, width: len(row)}
	for i, name := range layout.names {
		header.columns[i] = slices.IndexFunc(row, func(cell string) bool {
			return strings.EqualFold(wordBreaks.Replace(strings.TrimSpace(cell)), wordBreaks.Replace(name))
		})
		if header.columns[i] < 0 {
			lacks = append(lacks, name)
		}
	}
	return header, lacks
}

// parse returns a row's lengths, and adds its time to times.
func (h tableHeader) parse(row []string, times timeColumn) (arrival Arrival, err error) {
	// An unquoted 1,020 would otherwise be read as two lengths.
	if len(row) <= slices.Max(h.columns[:]) || strings.TrimSpace(strings.Join(row[min(h.width, len(row)):], "")) != "" {
		return arrival, fmt.Errorf("%d fields, but the header has %d", len(row), h.width)
	}
	cell := func(column int) string { return strings.TrimSpace(row[h.columns[column]]) }
	if err := times.add(cell(0)); err != nil {
		return arrival, fmt.Errorf("%s is %.40q: %w", h.names[0], cell(0), err)
	}
	if arrival.Prompt, err = parseLength(h.names[1], cell(1), h.leastPrompt); err != nil {
		return arrival, err
	}
	if cell(2) != "" {
		arrival.Output, err = parseLength(h.names[2], cell(2), 0)
	}
	return arrival, err
}

// maybeThousands matches 1.000 and 1,000, which are one in some countries and a thousand in others.
var maybeThousands = regexp.MustCompile(`^\d{1,3}[.,]\d{3}$`)

// parseLength takes 374, 374.0 and 3.74E+02, with a decimal point or a decimal comma.
func parseLength(column, cell string, least float64) (int, error) {
	n, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	if err != nil || !isLength(n, least) || maybeThousands.MatchString(cell) {
		return 0, fmt.Errorf("%s is %.40q, want a whole number from %g to %d, with no thousands separator", column, cell, least, maxLength)
	}
	return int(n), nil
}
