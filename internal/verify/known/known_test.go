package known_test

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	marked = regexp.MustCompile(`known\.Fails\(t, "([^"]+)"`)
	// python is how a test of an engine is marked.
	python = regexp.MustCompile(`mark\.xfail\(.*strict=True, reason="([^"]+)"`)
	listed = regexp.MustCompile("(?m)`([^`]+)` \\|$")
)

func names(pattern *regexp.Regexp, text string) (found []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

func TestTheManualListsTheBugsThatTestsShow(t *testing.T) {
	project := os.DirFS("../../..")
	var tested []string
	err := fs.WalkDir(project, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == "bin" || entry.Name() == "node_modules" {
			return cmp.Or(err, fs.SkipDir)
		}
		pattern := marked
		if strings.HasPrefix(path, "python/llama/tests/") && strings.HasSuffix(path, ".py") {
			pattern = python
		} else if !strings.HasSuffix(path, "_test.go") {
			return nil
		}
		source, err := fs.ReadFile(project, path)
		tested = append(tested, names(pattern, string(source))...)
		return err
	})
	page, readErr := fs.ReadFile(project, "docs/known-issues.md")
	if err := errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	issues := names(listed, string(page))
	slices.Sort(issues)
	slices.Sort(tested)
	if !slices.Equal(issues, slices.Compact(tested)) {
		t.Errorf("the manual's known issues are\n%q\nand tests show\n%q", issues, tested)
	}
}
