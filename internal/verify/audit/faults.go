package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"fernhollow.example/baton/internal/base/textfile"
)

const maxFaultsBytes = 64 << 20

// LoadFaults reads a JSON array of faults. It is strict, because a fault that has lost a field
// would excuse a wait, or leave it unchecked, without a word.
func LoadFaults(path string) ([]Fault, error) {
	text, err := textfile.Read(path, maxFaultsBytes)
	if err != nil {
		return nil, err
	}
	var written []writtenFault
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&written); err != nil {
		return nil, fmt.Errorf("%s is not a JSON array of faults: %w", path, err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s goes on after its array", path)
	}
	faults := make([]Fault, len(written))
	for i, w := range written {
		if faults[i], err = w.fault(); err != nil {
			return nil, fmt.Errorf("fault %d of %s %w", i+1, path, err)
		}
	}
	return faults, nil
}

// writtenFault keeps the fields whose mistakes need their own words as they were written.
type writtenFault struct {
	PID, Name, At, Until json.RawMessage
	Cut, Covered         bool
}

func (w writtenFault) fault() (Fault, error) {
	f := Fault{Cut: w.Cut, Covered: w.Covered}
	switch {
	case w.PID != nil && json.Unmarshal(w.PID, &f.PID) != nil:
		return f, fmt.Errorf(`has the "pid" %s, want a whole number`, w.PID)
	case w.Name != nil && json.Unmarshal(w.Name, &f.Name) != nil:
		return f, fmt.Errorf(`has the "name" %s, want a string`, w.Name)
	case f.everywhere() && (w.PID != nil || w.Name != nil):
		return f, errors.New(`has no process in its "pid" or "name": leave both out if it hit everything`)
	case !readTime(w.At, &f.At):
		return f, fmt.Errorf(`has the "at" %s, want %s`, w.At, wantedTime)
	case !readTime(w.Until, &f.Until):
		return f, fmt.Errorf(`has the "until" %s, want %s`, w.Until, wantedTime)
	case f.At.IsZero():
		return f, errors.New(`has no "at"`)
	case f.end() < f.start():
		return f, errors.New(`has its "until" before its "at"`)
	}
	return f, nil
}

const wantedTime = `a time with its zone, such as "2027-01-05T10:00:00.250Z"`

// readTime takes RFC 3339 with a T or a space, and also the zones that date's %z writes. A null is no time.
func readTime(field json.RawMessage, into *time.Time) bool {
	var text string
	if field == nil || string(field) == "null" {
		return true
	}
	if json.Unmarshal(field, &text) != nil {
		return false
	}
	for _, gap := range []string{"T", " "} {
		for _, zone := range []string{"Z07:00", "Z0700", " Z07:00", " Z0700"} {
			if at, err := time.Parse(time.DateOnly+gap+time.TimeOnly+zone, strings.ToUpper(text)); err == nil {
				*into = at
				return true
			}
		}
	}
	return false
}
