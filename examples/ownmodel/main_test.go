package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"fernhollow.example/baton/examples/internal/othermodule"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/modeltest"
)

func TestModelConforms(t *testing.T) { modeltest.Run(t, adder{}) }

func TestSurvivesTheCrashFromAnotherModule(t *testing.T) {
	source := must(os.ReadFile("main.go"))
	if lines := strings.Count(string(source), "\n"); lines >= 60 {
		t.Errorf("the example has %d lines, and the docs promise under 60", lines)
	}
	output := string(must(exec.CommandContext(t.Context(), othermodule.Build(t)).Output()))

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
