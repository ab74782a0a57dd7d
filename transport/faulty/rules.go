package faulty

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"time"
)

// Anyone stands for every process at one end of a [Link].
const Anyone = "*"

// pollInterval is how long a saved rule may take to reach a process that follows the file.
const pollInterval = 50 * time.Millisecond

// Link is one direction between two processes, by the names that they gave to [New].
type Link struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// Rules is the state of the whole network. Every process is given the same.
type Rules struct {
	// Cuts lists the links that carry nothing. As with TCP in a partition, nobody is told: frames
	// and the news of an exit wait until the cut is gone, and so do dials in either direction.
	Cuts []Link `json:"cuts,omitempty"`
	// Resets only grows. Each new entry breaks the connections between its ends, once, whichever
	// end dialled.
	Resets []Link `json:"resets,omitempty"`
}

func covers(links []Link, from, to string) bool {
	return slices.ContainsFunc(links, func(l Link) bool {
		return (l.From == from || l.From == Anyone) && (l.To == to || l.To == Anyone)
	})
}

// Save replaces the file at path in one step. Only one process may save to a path.
func (r Rules) Save(path string) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// Follow applies the rules in a file, and then each change to it until ctx ends. A missing file
// means no faults. Follow returns after the first reading, and later errors are only logged.
func (t *Transport) Follow(ctx context.Context, path string) error {
	var seen []byte
	refresh := func() error {
		data, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			data, err = []byte("{}"), nil
		}
		if err != nil || seen != nil && bytes.Equal(data, seen) {
			return err
		}
		seen = data
		var rules Rules
		decoder := json.NewDecoder(bytes.NewReader(data))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&rules); err != nil {
			return fmt.Errorf("fault rules in %s: %w", path, err)
		}
		t.Apply(rules)
		return nil
	}
	if err := refresh(); err != nil {
		return err
	}
	go func() {
		failing := false
		for tick := time.Tick(pollInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-tick:
			}
			err := refresh()
			if err != nil && !failing {
				slog.Warn("keeping the previous fault rules", "cause", err)
			}
			failing = err != nil
		}
	}()
	return nil
}
