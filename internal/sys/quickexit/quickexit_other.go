//go:build !linux

package quickexit

import "os"

func prepare() {}

func goWithOnly(_ *os.File, work func()) { go work() }
