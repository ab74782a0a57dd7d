package main

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
)

// Every stage and every command pays for the initialisers of all packages, used or not.
func TestNoPackageAllocatesMuchAtTheStart(t *testing.T) {
	const most = 1 << 20
	program := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^$")
	program.Env = append(os.Environ(), "GODEBUG=inittrace=1")
	trace, err := program.CombinedOutput()
	packages := regexp.MustCompile(`init (fernhollow\S+) .* (\d+) bytes`).FindAllStringSubmatch(string(trace), -1)
	if err != nil || len(packages) == 0 {
		t.Fatalf("no trace of the start: %v\n%s", err, trace)
	}
	for _, p := range packages {
		if bytes, _ := strconv.Atoi(p[2]); bytes > most {
			t.Errorf("%s allocates %d bytes at the start, want at most %d", p[1], bytes, most)
		}
	}
}
