//go:build amd64 || arm64

package prefetch

// lines fetches, for writing, each cache line of a range. Any address is safe.
func lines(start, size uintptr)
