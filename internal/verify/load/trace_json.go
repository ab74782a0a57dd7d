package load

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"time"
)

// One of Mooncake's hash ids stands for blockTokens of a prompt, and one of Bailian's for bailianBlockTokens.
const blockTokens, bailianBlockTokens = 512, 16

// jsonRow is one line of a trace. A field that is missing stays nil.
type jsonRow struct {
	Timestamp *float64 `json:"timestamp"`
	Input     *float64 `json:"input_length"`
	Output    *float64 `json:"output_length"`
	HashIDs   []uint64 `json:"hash_ids"`
	// ChatID is only in Bailian's traces.
	ChatID json.RawMessage `json:"chat_id"`
}

// unit is what the row's timestamp counts.
func (r *jsonRow) unit() time.Duration {
	if r.ChatID != nil {
		return time.Second
	}
	return time.Millisecond
}

// arrival returns all of the row but its time.
func (r *jsonRow) arrival() Arrival {
	a := Arrival{Prompt: int(*r.Input), Output: int(*r.Output), Blocks: r.HashIDs}
	if r.ChatID != nil {
		a.BlockTokens = bailianBlockTokens
	}
	return a
}

// readJSON reads JSON lines, from the current one on.
func readJSON(text *lines, _ io.Writer) ([]Arrival, error) {
	var (
		trace  []Arrival
		origin float64
		unit   time.Duration
		blocks int
	)
	for more := true; more; more = text.nextFilled() {
		row, err := parseJSONRow(text.line)
		if err != nil {
			return nil, onLine(text.number, err)
		}
		if trace == nil {
			origin, unit = *row.Timestamp, row.unit()
		}
		at := math.Round((*row.Timestamp - origin) * float64(unit))
		blocks += len(row.HashIDs)
		switch {
		case row.unit() != unit:
			return nil, onLine(text.number, errors.New("chat_id marks Bailian's layout, so every line must have it or none"))
		case math.Abs(at) > float64(maxTraceSpan):
			return nil, onLine(text.number, fmt.Errorf("timestamp is %.0f: %w", *row.Timestamp, errLongSpan))
		case len(trace) == maxTraceRows:
			return nil, errTooManyRows
		case blocks > maxTraceBlocks:
			return nil, fmt.Errorf("the trace has more than %d hash ids", maxTraceBlocks)
		}
		arrival := row.arrival()
		arrival.At = time.Duration(at)
		trace = append(trace, arrival)
	}
	return trace, nil
}

func parseJSONRow(line string) (row jsonRow, err error) {
	err = json.Unmarshal([]byte(line), &row)
	if mistyped, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && mistyped.Field != "" {
		return row, fmt.Errorf("%s cannot be a JSON %s", mistyped.Field, mistyped.Value)
	}
	switch {
	case err != nil:
		return row, fmt.Errorf("each line must be one whole JSON object: %w", err)
	case row.Timestamp == nil || row.Input == nil || row.Output == nil || row.HashIDs == nil:
		return row, fmt.Errorf("%.80q lacks one of timestamp, input_length, output_length and hash_ids", line)
	case !isLength(*row.Input, 1):
		return row, fmt.Errorf("input_length is %g, want a whole number from 1 to %d", *row.Input, maxLength)
	case !isLength(*row.Output, 0):
		return row, fmt.Errorf("output_length is %g, want a whole number from 0 to %d", *row.Output, maxLength)
	}
	// The last block may go without an id if it is not full. Any other count means blocks of another size.
	input, size := int(*row.Input), row.arrival().blockSize()
	if most := (input + size - 1) / size; len(row.HashIDs) < input/size || len(row.HashIDs) > most {
		return row, fmt.Errorf("%d hash_ids for %d tokens, want %d: one for each %d", len(row.HashIDs), input, most, size)
	}
	return row, nil
}

func isLength(n, least float64) bool { return n >= least && n <= maxLength && n == math.Trunc(n) }
