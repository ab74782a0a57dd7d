//go:build !linux

package quickexit

func prepare() {}
