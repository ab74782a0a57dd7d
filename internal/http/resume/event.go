package resume

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"

	"fernhollow.example/baton/internal/http/keepalive"
	"fernhollow.example/baton/model"
)

const maxLineBytes = 1 << 20

// Event is one server-sent event.
type Event struct {
	// Data is a chunk's JSON.
	Data []byte
	// Cursor is the id line's value, which only a token has.
	Cursor []byte
	// HasToken says that the chunk carries the last of [Stream.Seen].
	HasToken bool

	renews bool // it is only a cursor, for the tokens so far
}

// eventReader splits a body into events.
type eventReader struct {
	lines  *bufio.Scanner
	inLine bool // part of a line has been read
	cursor []byte
	prompt *packedPrompt
}

func newEventReader(body io.Reader, prompt *packedPrompt) *eventReader {
	r := &eventReader{lines: bufio.NewScanner(body), prompt: prompt}
	r.lines.Buffer(nil, maxLineBytes)
	r.lines.Split(r.wholeLines)
	return r
}

// wholeLines is [bufio.ScanLines], except that it drops a line that a cut left unfinished.
func (r *eventReader) wholeLines(data []byte, _ bool) (advance int, line []byte, err error) {
	advance, line, err = bufio.ScanLines(data, false)
	r.inLine = advance < len(data)
	return advance, line, err
}

func (r *eventReader) isBetweenEvents() bool { return !r.inLine && len(r.cursor) == 0 }

// next returns an event that is valid until the next call.
func (r *eventReader) next() (Event, error) {
	for r.lines.Scan() {
		name, value, _ := bytes.Cut(r.lines.Bytes(), []byte(":"))
		value = bytes.TrimSpace(value)
		switch string(name) {
		case "":
			if string(r.lines.Bytes()) == keepalive.Superseded {
				return Event{}, ErrSuperseded
			}
			if cursor, renews := bytes.CutPrefix(r.lines.Bytes(), []byte(keepalive.CursorPrefix)); renews {
				return Event{Cursor: cursor, renews: true}, nil
			}
		case "id":
			r.cursor = append(r.cursor[:0], value...)
		case "prompt":
			r.prompt.add(value)
		case "data":
			event := Event{Data: value, Cursor: r.cursor}
			r.cursor = r.cursor[:0]
			return event, nil
		}
	}
	switch err := r.lines.Err(); {
	case err == nil:
		return Event{}, io.ErrUnexpectedEOF
	case errors.Is(err, bufio.ErrTooLong):
		return Event{}, fmt.Errorf("%w: a line is over %d bytes", ErrMalformed, maxLineBytes)
	default:
		return Event{}, err
	}
}

// CutTokenIDs splits a chunk around its "token_ids" member, and returns what is in the brackets.
// Text cannot pass for the member, because its quotes are escaped.
func CutTokenIDs(data []byte) (before, ids, after []byte, found bool) {
	before, rest, found := bytes.Cut(data, []byte(`,"token_ids":[`))
	if found {
		ids, after, found = bytes.Cut(rest, []byte("]"))
	}
	return before, ids, after, found
}

// decode returns a chunk's token, if it has one. The error is a [*FailedError] or [ErrMalformed].
func decode(data []byte) (token model.Token, found bool, err error) {
	if _, ids, _, ok := CutTokenIDs(data); ok { // nearly every chunk, so spare it the decoder
		if len(ids) == 0 {
			return 0, false, nil
		}
		if id, err := strconv.ParseUint(string(ids), 10, 32); err == nil {
			return model.Token(id), true, nil
		}
	}
	var chunk struct {
		Error   *Cause
		Choices []struct {
			TokenIDs []model.Token `json:"token_ids"`
		}
	}
	switch err := json.Unmarshal(data, &chunk); {
	case err != nil:
		return 0, false, fmt.Errorf("%w: %w", ErrMalformed, err)
	case chunk.Error != nil:
		return 0, false, &FailedError{*chunk.Error, bytes.Clone(data)}
	case len(chunk.Choices) == 0 || len(chunk.Choices[0].TokenIDs) == 0:
		return 0, false, nil
	case len(chunk.Choices[0].TokenIDs) > 1:
		return 0, false, fmt.Errorf("%w: several tokens in one event", ErrMalformed)
	}
	return chunk.Choices[0].TokenIDs[0], true, nil
}

// AppendTokens appends token ids with commas between them.
func AppendTokens(dst []byte, tokens []model.Token) []byte {
	for i, token := range tokens {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = strconv.AppendUint(dst, uint64(token), 10)
	}
	return dst
}
