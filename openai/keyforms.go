package openai

import (
	"regexp"
	"strings"
)

// A key file may have headings and placeholders, which are valid bearer tokens that anyone could guess.
// So a line with no setting is a key only if it has one of the forms that generators give. Each line is
// judged alone, or taking a key out could turn its heading into one.

// Unpadded base64 has no fixed form. It must be this long, and change this often between kinds of characters.
const leastMixedLength, leastChanges = 32, 12

var (
	fixedForm = regexp.MustCompile(`[[:xdigit:]]{16,}` +
		`|[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}` + // a UUID
		`|^[A-Z2-7]{26}$` + // base32, as from Go's rand.Text
		`|[A-Za-z0-9+/]{22,}=`) // padded base64
	runOfAKind  = regexp.MustCompile(`[a-z]+|[A-Z]+|\d+`)
	hexadecimal = regexp.MustCompile(`^[[:xdigit:]]+$`)
	plainWord   = regexp.MustCompile(`[A-Z]?[a-z]{2,}`)
	separators  = regexp.MustCompile(`[^[:alnum:]]`)
)

// hasKeyForm reports whether a word is a key even with no setting after it.
func hasKeyForm(word string) bool {
	form := separators.ReplaceAllString(fixedForm.FindString(word), "")
	if !hexadecimal.MatchString(form) && isWords(word) {
		return false
	}
	if form != "" {
		return strings.Trim(form, form[:1]) != "" // one character over and over is a placeholder
	}
	runs := runOfAKind.FindAllString(separators.ReplaceAllString(word, ""), -1)
	return len(word) >= leastMixedLength && len(runs) > leastChanges
}

// isWords reports whether at most one in eight letters and digits is outside a word in small letters, capitalised or not.
func isWords(text string) bool {
	rest := separators.ReplaceAllString(plainWord.ReplaceAllString(text, ""), "")
	return 8*len(rest) <= len(separators.ReplaceAllString(text, ""))
}
