// Package manual checks the pages that a release archive ships.
package manual

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	project = os.DirFS("../..")

	shippedList = regexp.MustCompile(`(?m)^SHIPPED = (.*)$`)
	link        = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\w -]`)
)

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(project, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func anchors(page string) (found []string) {
	for _, match := range heading.FindAllStringSubmatch(page, -1) {
		found = append(found, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return found
}

func TestTheReleaseArchiveHasNoDeadLink(t *testing.T) {
	var shipped []string
	for root := range strings.FieldsSeq(shippedList.FindStringSubmatch(read(t, "Makefile"))[1]) {
		err := fs.WalkDir(project, root, func(name string, _ fs.DirEntry, err error) error {
			shipped = append(shipped, name)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, page := range shipped {
		if path.Ext(page) != ".md" {
			continue
		}
		for _, match := range link.FindAllStringSubmatch(read(t, page), -1) {
			file, anchor, _ := strings.Cut(match[1], "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			if !slices.Contains(shipped, target) {
				t.Errorf("%s links to %s, which the archive lacks", page, target)
			} else if anchor != "" && !slices.Contains(anchors(read(t, target)), anchor) {
				t.Errorf("%s links to #%s, which %s lacks", page, anchor, target)
			}
		}
	}
}
