// Package typo finds the name that a mistyped one stands for.
package typo

import "strings"

const mostSlips, lettersPerSlip = 2, 4

var separators = strings.NewReplacer("_", "", "-", "", " ", "")

// Meant returns the known name that is nearest, and by how many slips, or "" if none is near.
// Case and separators do not count.
func Meant(name string, known []string) (meant string, slips int) {
	name = strings.ToLower(separators.Replace(name))
	squashed := make([]string, len(known))
	for i, right := range known {
		squashed[i] = strings.ToLower(separators.Replace(right))
	}
	for slips := range mostSlips + 1 {
		for i, right := range squashed {
			if slips*lettersPerSlip <= len(right) && within(name, right, slips) {
				return known[i], slips
			}
		}
	}
	return "", 0
}

// within reports whether some slips turn a into b. A slip adds, drops or changes a letter, or swaps two.
func within(a, b string, slips int) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	if a == "" || b == "" {
		return len(a)+len(b) <= slips
	}
	if slips == 0 {
		return false
	}
	swapped := len(a) > 1 && len(b) > 1 && a[0] == b[1] && a[1] == b[0]
	return within(a[1:], b, slips-1) || within(a, b[1:], slips-1) || within(a[1:], b[1:], slips-1) || swapped && within(a[2:], b[2:], slips-1)
}
