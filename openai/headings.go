package openai

import (
	"regexp"
	"slices"
	"strings"
)

// A key file may be a column from a spreadsheet, or have titles typed into it. Those are valid bearer
// tokens that anyone could guess. But a short word may also be a real key, as in a test, so a word
// counts as a heading only where it reads as one.

// leastRandomKey is the length from which a key that is not made of words is taken to be random.
const leastRandomKey = 10

var (
	rule = regexp.MustCompile(`^[\pP\pS]+$`)
	// columnName is a heading wherever it stands, so that it does not become a key once the last key is gone.
	columnName = regexp.MustCompile(`(?i)^((api|access|auth|bearer|secret)[-_.]?)?(key|token)s?$`)
	// plainWords is a few words such as Production, team_keys or Column1, or a date.
	plainWords = regexp.MustCompile(`^(([A-Z]?[a-z]{1,12}|[A-Z]{1,12})([-_./]([A-Z]?[a-z]{1,12}|[A-Z]{1,12})){0,3}\d?|\d{4}-\d\d-\d\d)$`)
)

// dropHeadings empties the lines that are rules or headings, and returns their numbers. A heading is
// a column's usual name, or plain words that are underlined or stand above a random key. A line with
// a name or a weight is always a key.
func dropHeadings(lines [][]string) (dropped []int) {
	underlined, aboveRandomKey := false, false
	for i, words := range slices.Backward(lines) {
		if len(words) == 0 {
			continue
		}
		isRule, isPlain := rule.MatchString(strings.Join(words, "")), plainWords.MatchString(words[0])
		isHeading := len(words) == 1 && (columnName.MatchString(words[0]) || isPlain && (underlined || aboveRandomKey))
		if isRule || isHeading {
			lines[i], dropped = nil, append(dropped, i+1)
		} else if !isPlain && len(words[0]) >= leastRandomKey {
			aboveRandomKey = true
		}
		underlined = isRule
	}
	slices.Reverse(dropped)
	return dropped
}
