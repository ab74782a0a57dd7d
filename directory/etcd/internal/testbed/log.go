package testbed

import (
	"log/slog"
	"regexp"
	"strings"
	"sync"
)

// Log keeps what is logged, for a test to search.
type Log struct {
	mu   sync.Mutex
	text strings.Builder
}

// Logger returns a logger that writes here, from the level Info up.
func (l *Log) Logger() *slog.Logger { return slog.New(slog.NewTextHandler(l, nil)) }

func (l *Log) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

// Has returns a condition: that some line matches the pattern.
func (l *Log) Has(pattern string) func() bool {
	wanted := regexp.MustCompile(pattern)
	return func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return wanted.MatchString(l.text.String())
	}
}
