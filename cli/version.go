package cli

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
)

// version is set by `make dist`. Other builds report what the Go toolchain recorded.
var version string

type versionCommand struct{}

func (versionCommand) Run(stdout io.Writer) error {
	_, err := fmt.Fprintf(stdout, "baton %s (%s, %s/%s)\n", buildVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}

func buildVersion() string {
	if build, ok := debug.ReadBuildInfo(); ok && version == "" {
		return build.Main.Version
	}
	return version
}
