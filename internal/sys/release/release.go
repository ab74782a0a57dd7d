// Package release says which version of baton a program has.
package release

import (
	"runtime/debug"
	"sync"
)

const module = "fernhollow.example/baton"

// version is set by `make dist`.
var version string

// Version returns the version of the release, or else what the Go toolchain recorded for baton's module.
var Version = sync.OnceValue(func() string {
	if build, ok := debug.ReadBuildInfo(); ok && version == "" {
		for _, m := range append(build.Deps, &build.Main) {
			if m.Path == module {
				return m.Version
			}
		}
	}
	return version
})
