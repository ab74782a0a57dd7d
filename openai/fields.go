package openai

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math"
	"net/http"
	"strconv"

	"fernhollow.example/baton/internal/http/jsonobject"
	"fernhollow.example/baton/model"
)

// fields hands out the members of a request's JSON object, and keeps the first complaint.
type fields struct {
	members map[string]json.RawMessage // those that have not been taken
	known   []string
	err     error
	// awaitTurn comes before the model's fields are read.
	awaitTurn func() (done func(), err error)
	// aside, if set, runs a wait without the body's turn at parsing.
	aside func(wait func())
}

func newFields(body []byte) (*fields, error) {
	if bytes.HasPrefix(body, []byte("\x1f\x8b")) {
		return nil, newError(http.StatusBadRequest, "invalid_json", "the request body is gzipped, so it needs the header Content-Encoding: gzip")
	}
	members, err := jsonobject.Members(body)
	if err != nil {
		return nil, newError(http.StatusBadRequest, "invalid_json", "the request body %v", err)
	}
	return &fields{members: members, known: make([]string, 0, 96), awaitTurn: needsNoTurn}, nil
}

func needsNoTurn() (func(), error) { return func() {}, nil }

func (f *fields) fail(err error) {
	if f.err == nil {
		f.err = err
	}
}

// take returns a member, or nil if it is absent or null.
func (f *fields) take(name string) json.RawMessage {
	f.known = append(f.known, name)
	raw := f.members[name]
	delete(f.members, name)
	if string(raw) == "null" {
		return nil
	}
	return raw
}

// decode reads a member into value, and reports whether it was there and of the right type.
func (f *fields) decode(name, want string, value any) bool {
	raw := f.take(name)
	if raw == nil {
		return false
	}
	if json.Unmarshal(raw, value) != nil {
		f.fail(mustBe(name, want, raw))
		return false
	}
	return true
}

func (f *fields) boolean(name string) (value bool) {
	f.decode(name, "true or false", &value)
	return value
}

func (f *fields) number(name string, absent, low, high float64) float64 {
	value := absent
	if f.decode(name, "a number", &value) && (value < low || value > high) {
		f.fail(badField(name, "invalid_value", "must be from %v to %v, not %v", low, high, value))
	}
	return value
}

// integer returns 0 for a member that is absent. It takes 16.0 for 16, as some languages write it.
func (f *fields) integer(name string, low int) int {
	var value float64
	if f.decode(name, "an integer", &value) && (value < float64(low) || value != math.Trunc(value)) {
		f.fail(badField(name, "invalid_value", "must be an integer of at least %d, not %v", low, value))
		return 0
	}
	return int(min(value, math.MaxInt32))
}

// finish returns the first complaint. A misspelling goes before the others, which it may have caused.
func (f *fields) finish() error {
	if len(f.members) == 0 {
		return f.err
	}
	return cmp.Or(refuseUnknown(f), f.err)
}

// canonical spells a short JSON value in one way, so that 1.0 equals 1.
func canonical(raw json.RawMessage) string {
	var number float64
	switch {
	case len(raw) > 256:
		return ""
	case json.Unmarshal(raw, &number) != nil || string(raw) == "null":
		return string(jsonobject.Shrink(raw))
	}
	return strconv.FormatFloat(number, 'f', -1, 64)
}

// mustBe complains of a value's type. It does not quote the value, which may be a prompt.
func mustBe(name, want string, raw json.RawMessage) error {
	got := "a number"
	switch raw[0] {
	case '"':
		got = "a string"
	case '{':
		got = "this object"
	case '[':
		got = "this array"
	case 't', 'f':
		got = "a boolean"
	case 'n':
		got = "null"
	}
	return badField(name, "invalid_type", "must be %s, not %s", want, got)
}

// parseTokens reads valid JSON that should be an array of token ids. It uses no reflection,
// and never allocates for more ids than a generation can have.
func parseTokens(name string, raw json.RawMessage, spec model.Spec) ([]model.Token, error) {
	if raw[0] != '[' {
		return nil, mustBe(name, "an array of token ids", raw)
	}
	rest := bytes.TrimSpace(raw[1 : len(raw)-1])
	tokens := make([]model.Token, 0, min(bytes.Count(rest, []byte(","))+1, spec.MaxPositions))
	for len(rest) > 0 {
		if len(tokens) == spec.MaxPositions {
			return nil, badField(name, "context_length_exceeded", "has more tokens than the limit of %d positions", spec.MaxPositions)
		}
		var id int
		if id, rest = cutNumber(rest); id < 0 || id >= spec.Vocabulary {
			return nil, badField(name, "invalid_value", "must hold token ids from 0 to %d, and item %d is not one", spec.Vocabulary-1, len(tokens))
		}
		tokens = append(tokens, model.Token(id))
	}
	return tokens, nil
}

// cutNumber reads the first item of a valid JSON list, and the comma after it. The number is -1
// unless the item is a few digits and nothing else. It takes a fifth of the time of strconv.
func cutNumber(list []byte) (number int, rest []byte) {
	const maxDigits = 10
	digits := 0
	for i, c := range list {
		switch {
		case '0' <= c && c <= '9' && digits < maxDigits:
			number = 10*number + int(c-'0')
			digits++
		case c == ',':
			return number, list[i+1:]
		case c > ' ':
			return -1, nil
		}
	}
	return number, nil
}
