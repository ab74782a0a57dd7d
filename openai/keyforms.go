package openai

import (
	"regexp"
	"strings"
)

// A key file may have headings and placeholders, which are valid bearer tokens that anyone could guess.
// Any words are also base32 or base64, so only hexadecimal makes a line with no setting a key. Each line
// is judged alone, or taking a key out could turn its heading into one.

var hexadecimalOrUUID = regexp.MustCompile(`[[:xdigit:]]{16,}|[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}`)

// hasKeyForm reports whether a word is a key even with no setting after it.
func hasKeyForm(word string) bool {
	digits := strings.ReplaceAll(hexadecimalOrUUID.FindString(word), "-", "")
	return digits != "" && strings.Trim(digits, digits[:1]) != "" // one digit over and over is a placeholder
}
