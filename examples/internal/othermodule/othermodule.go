// Package othermodule builds an example as a user would. A module of its own cannot import baton's
// internal packages, so this proves the public API enough.
package othermodule

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Build compiles main.go of the example under test in a new module, and returns the program's path.
func Build(t *testing.T) string {
	t.Helper()
	dir := t.TempDir()
	source, err := os.ReadFile("main.go")
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, "main.go"), source, 0o600); err != nil {
		t.Fatal(err)
	}
	baton, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	for _, args := range [][]string{
		{"mod", "init", "user.example/own"},
		{"work", "init", ".", baton},
		{"build", "-buildvcs=false", "-o", "own", "."},
	} {
		command := exec.CommandContext(t.Context(), "go", args...)
		command.Dir = dir
		command.Env = append(command.Environ(), "GOWORK=", "GOFLAGS=") // the caller's may not suit a workspace
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("go %v: %v\n%s", args, err, output)
		}
	}
	return filepath.Join(dir, "own")
}
