// Package requestid says which of clients' own names for their requests baton keeps.
package requestid

import "strings"

// MaxBytes is the longest id.
const MaxBytes = 200

// Valid reports whether an id is safe to repeat in headers, logs and terminals.
func Valid(id string) bool {
	unprintable := func(r rune) bool { return r < ' ' || r > '~' }
	return id != "" && len(id) <= MaxBytes && !strings.ContainsFunc(id, unprintable)
}

// CompletionPrefixes are what the APIs put before a completion id. A client's own id may have one too.
var CompletionPrefixes = []string{"cmpl-", "chatcmpl-", "resp_"}
