package main

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
)

// version is set by `make dist`. Other builds report what the Go toolchain recorded.
var version string

type versionCommand struct{}

func (versionCommand) Run(stdout io.Writer) error {
	recorded := "unknown"
	if build, ok := debug.ReadBuildInfo(); ok {
		recorded = build.Main.Version
	}
	_, err := fmt.Fprintf(stdout, "baton %s (%s, %s/%s)\n", cmp.Or(version, recorded), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
