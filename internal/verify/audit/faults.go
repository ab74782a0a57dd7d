package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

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
	var faults []Fault
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&faults); err != nil {
		return nil, fmt.Errorf("%s is not a JSON array of faults: %w", path, err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s goes on after its array", path)
	}
	for i, f := range faults {
		switch {
		case f.At.IsZero():
			return nil, fmt.Errorf(`fault %d of %s has no "at"`, i+1, path)
		case f.end() < f.start():
			return nil, fmt.Errorf(`fault %d of %s has its "until" before its "at"`, i+1, path)
		}
	}
	return faults, nil
}
