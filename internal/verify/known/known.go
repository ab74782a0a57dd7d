// Package known marks the tests of open bugs, which docs/known-issues.md lists.
package known

import "testing"

// Fails takes the verdict of a check that an open bug breaks. It fails the test once the check
// passes, so that a fix also takes the bug off that list, where name is its test.
func Fails(t testing.TB, name string, verdict error) {
	t.Helper()
	if verdict == nil {
		t.Errorf("the known issue %s no longer shows: make this a plain check, and update docs/known-issues.md", name)
		return
	}
	t.Logf("the known issue %s shows, as expected: %v", name, verdict)
}
