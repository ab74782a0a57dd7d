package load

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"time"
)

// blockTokens is how much of a prompt one of Mooncake's hash ids stands for.
const blockTokens = 512

// mooncakeRow is one line of a trace. A field that is missing stays nil.
type mooncakeRow struct {
	Timestamp *float64 `json:"timestamp"` // in milliseconds
	Input     *float64 `json:"input_length"`
	Output    *float64 `json:"output_length"`
	HashIDs   []uint64 `json:"hash_ids"`
}

// readMooncake reads JSON lines, from the current one on.
func readMooncake(text *lines, _ io.Writer) ([]Arrival, error) {
	var (
		trace  []Arrival
		origin float64
		blocks int
	)
	for more := true; more; more = text.nextFilled() {
		row, err := parseMooncakeRow(text.line)
		if err != nil {
			return nil, onLine(text.number, err)
		}
		if trace == nil {
			origin = *row.Timestamp
		}
		at := (*row.Timestamp - origin) * float64(time.Millisecond)
		blocks += len(row.HashIDs)
		switch {
		case math.Abs(at) > float64(maxTraceSpan):
			return nil, onLine(text.number, fmt.Errorf("timestamp is %.0f ms: %w", *row.Timestamp, errLongSpan))
		case len(trace) == maxTraceRows:
			return nil, errTooManyRows
		case blocks > maxTraceBlocks:
			return nil, fmt.Errorf("the trace has more than %d hash ids", maxTraceBlocks)
		}
		trace = append(trace, Arrival{At: time.Duration(at), Prompt: int(*row.Input), Output: int(*row.Output), Blocks: row.HashIDs})
	}
	return trace, nil
}

func parseMooncakeRow(line string) (row mooncakeRow, err error) {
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
	input := int(*row.Input)
	if most := (input + blockTokens - 1) / blockTokens; len(row.HashIDs) < input/blockTokens || len(row.HashIDs) > most {
		return row, fmt.Errorf("%d hash_ids for %d tokens, want %d: one for each %d", len(row.HashIDs), input, most, blockTokens)
	}
	return row, nil
}

func isLength(n, least float64) bool { return n >= least && n <= maxLength && n == math.Trunc(n) }
