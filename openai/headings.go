package openai

import (
	"regexp"
	"strings"
)

// A key file may be a column from a spreadsheet, or have titles typed into it. Those are valid bearer
// tokens that anyone could guess. So a bare line is a key only if it looks random. Each line is judged
// alone, or taking a key out could turn its heading into one.

// leastScraps is how many scraps make a line random. "Prod2027Q1EU" has four.
const leastScraps = 5

var (
	rule = regexp.MustCompile(`^[\pP\pS]+$`)
	// generated matches hexadecimal, a UUID and base32, which may by chance have few scraps.
	generated = regexp.MustCompile(`[[:xdigit:]]{16}|[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}|[A-Z2-7]{26}`)
	// A scrap is a number or some letters that are no word. It counts only in a long run, unlike those of "k8s-eu-1a".
	longRun     = regexp.MustCompile(`[[:alnum:]]{8,}`)
	wordOrScrap = regexp.MustCompile(`([A-Z]?[a-z]{3,})|[a-z]+|[A-Z]+|\d+`)
)

// isHeading reports whether a line is a rule, or a lone token that could be guessed.
func isHeading(words []string) bool {
	return rule.MatchString(strings.Join(words, "")) || len(words) == 1 && bearerToken.MatchString(words[0]) && !looksRandom(words[0])
}

func looksRandom(text string) bool {
	scraps := 0
	for _, run := range longRun.FindAllString(text, -1) {
		for _, match := range wordOrScrap.FindAllStringSubmatch(run, -1) {
			if match[1] == "" {
				scraps++
			}
		}
	}
	return scraps >= leastScraps || generated.MatchString(text)
}
