package running

import (
	"testing"

	"fernhollow.example/baton/internal/wire"
)

// keysOf names a prompt that has one letter for each chunk.
func keysOf(prompt string) (keys []wire.Key) {
	var key wire.Key
	for _, chunk := range []byte(prompt) {
		key = key.Next([]byte{chunk})
		keys = append(keys, key)
	}
	return keys
}

func TestLongest(t *testing.T) {
	var p Prompts[string]
	entries, computed := map[string]wire.Key{}, map[string]int{"ssaaa": 5, "ssbbb": 5, "ssccc": 1, "ss": 2}
	for _, prompt := range []string{"ssaaa", "ssbbb", "ssccc", "ss"} {
		entries[prompt] = p.Add(prompt, keysOf(prompt))
	}
	expect := func(prompt, want string, wantChunks int) {
		t.Helper()
		if got, chunks := p.Longest(keysOf(prompt), func(v string) int { return computed[v] }); got != want || chunks != wantChunks {
			t.Errorf("%s shares %d chunks with %q, want %d with %q", prompt, chunks, got, wantChunks, want)
		}
	}
	expect("ssbbx", "ssbbb", 4)
	expect("ssccc", "ssaaa", 2)
	expect("xsaaa", "", 0)
	p.Remove("ssaaa", entries["ssaaa"])
	expect("ssbbbb", "ssbbb", 5)
	for prompt, key := range entries {
		p.Remove(prompt, key)
	}
	if len(p.byKey) > 0 {
		t.Errorf("%d entries are left", len(p.byKey))
	}
}
