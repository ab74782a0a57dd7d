package manual

import (
	"io/fs"
	"regexp"
	"strings"
	"testing"
)

var (
	quotation    = regexp.MustCompile(`([\w/-]+\.md): "([^"]+)"`)
	commentBreak = regexp.MustCompile(`\n\s*// `)
)

// The referee excuses a failure only by words of the manual, so an excuse must not outlive them.
func TestTheManualStillSaysWhatTheRefereeQuotes(t *testing.T) {
	sources, err := fs.Glob(project, "bench/referee/scenes/*.go")
	if err != nil {
		t.Fatal(err)
	}
	found := 0
	for _, source := range sources {
		for _, match := range quotation.FindAllStringSubmatch(commentBreak.ReplaceAllString(read(t, source), " "), -1) {
			found++
			if page, words := "docs/"+match[1], match[2]; !strings.Contains(read(t, page), words) {
				t.Errorf("%s quotes %q, which %s lacks", source, words, page)
			}
		}
	}
	if found == 0 {
		t.Error("the referee quotes nothing")
	}
}
