//go:build !linux

package cputime

func readRunQueue() Times { return Times{} }
