package openai

import (
	"regexp"
	"slices"
	"strings"
)

// A key file may have headings and placeholders, which are valid bearer tokens that anyone could guess.
// So a line with no setting is a key only if it has a form that words lack. Each line is judged alone,
// or taking a key out could turn its heading into one.

var (
	keyForm = regexp.MustCompile(`[[:xdigit:]]{16,}$|^[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}$`)
	// randText is as from Go's function of that name.
	randText = regexp.MustCompile(`^[A-Z2-7]{26}$`)
	// mayBeHeading has the forms of keys that a tenant's id, an account's number or a title in capitals has too.
	// Key files of earlier releases have such keys, so they still count.
	mayBeHeading = regexp.MustCompile(`-[[:xdigit:]]{12}$|\D\d{16,}$|^[A-Z2-7]{26}$`)
	anyToken     = regexp.MustCompile(tokenSyntax)
)

// hasKeyForm reports whether a word is a key even with no setting after it.
func hasKeyForm(word string) bool {
	form := strings.ReplaceAll(keyForm.FindString(strings.TrimRight(word, "=")), "-", "")
	if randText.MatchString(word) && strings.ContainsAny(word, "234567") {
		form = word
	}
	return form != "" && strings.Trim(form, form[:1]) != "" // one character over and over is a placeholder
}

// holdsKey also finds one between quotes or commas, so that its line is a fault and no heading.
func holdsKey(word string) bool {
	return slices.ContainsFunc(anyToken.FindAllString(word, -1), hasKeyForm)
}
