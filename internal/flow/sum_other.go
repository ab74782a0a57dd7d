//go:build !amd64

package flow

func extendByFolding(sum uint32, more []byte) (_ uint32, rest []byte) { return sum, more }
