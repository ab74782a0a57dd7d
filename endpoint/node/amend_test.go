package node

import (
	"slices"
	"testing"

	"fernhollow.example/baton/directory/memory"
)

func TestAnAnnouncementOutlastsOtherChanges(t *testing.T) {
	dir := memory.New(0)
	n := start(t, dir, nil)
	must(t, n.Claim(t.Context(), "a"))
	must(t, n.Announce(t.Context(), func(meta []byte) []byte { return slices.Concat(meta, []byte(" leaving")) }))
	must(t, n.Amend(t.Context(), func([]byte) []byte { return []byte("amended") }))
	n.Describe([]byte("described"))
	must(t, n.Claim(t.Context(), "b"))
	for name, want := range map[string]string{"a": "amended leaving", "b": "described leaving"} {
		if record, err := dir.Lookup(t.Context(), name); err != nil || string(record.Meta) != want {
			t.Errorf("%s is %q, want %q: %v", name, record.Meta, want, err)
		}
	}
}
