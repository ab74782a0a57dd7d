package cli

import (
	"fmt"
	"io"
	"runtime"

	"fernhollow.example/baton/internal/sys/release"
)

type versionCommand struct{}

func (versionCommand) Run(stdout io.Writer) error {
	_, err := fmt.Fprintf(stdout, "baton %s (%s, %s/%s)\n", release.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
