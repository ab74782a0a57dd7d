package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/modeltest"
)

func TestModelConforms(t *testing.T) { modeltest.Run(t, adder{}) }

// A module of its own cannot import baton's internal packages, so this proves the public API enough.
func TestSurvivesTheCrashFromAnotherModule(t *testing.T) {
	source, dir := must(os.ReadFile("main.go")), t.TempDir()
	if lines := strings.Count(string(source), "\n"); lines >= 60 {
		t.Errorf("the example has %d lines, and the docs promise under 60", lines)
	}
	if err := os.WriteFile(filepath.Join(dir, "main.go"), source, 0o600); err != nil {
		t.Fatal(err)
	}
	goCommand(t, dir, "mod", "init", "user.example/ownmodel")
	goCommand(t, dir, "work", "init", ".", must(filepath.Abs("../..")))
	output := goCommand(t, dir, "run", ".")

	lines := strings.Split(strings.TrimSpace(output), "\n")
	want := must(model.Run(adder{}, []model.Token{1, 2}, 10, model.Sampling{}))
	if len(lines) != len(want) {
		t.Fatalf("want the tokens %v, got:\n%s", want, output)
	}
	secondStages := map[string]bool{}
	for i, line := range lines {
		token, route, _ := strings.Cut(line, " through ")
		if token != fmt.Sprint(want[i]) {
			t.Errorf("token %d is %s, want %d", i, token, want[i])
		}
		_, second, _ := strings.Cut(route, " ")
		secondStages[second] = true
	}
	if !secondStages["adder/r0/s1]"] || !secondStages["adder/r1/s1]"] {
		t.Errorf("the second stage never moved to the other replica:\n%s", output)
	}
}

func goCommand(t *testing.T, dir string, args ...string) string {
	t.Helper()
	var stderr strings.Builder
	command := exec.CommandContext(t.Context(), "go", args...)
	command.Dir, command.Stderr = dir, &stderr
	command.Env = append(command.Environ(), "GOWORK=", "GOFLAGS=") // the caller's may not suit a workspace
	output, err := command.Output()
	if err != nil {
		t.Fatalf("go %v: %v\n%s", args, err, &stderr)
	}
	return string(output)
}
