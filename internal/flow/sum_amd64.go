package flow

import "golang.org/x/sys/cpu"

const foldBytes = 256

var canFold = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasSSE42

// extendByFolding is Extend for as much as it can do with AVX-512, which hash/crc32 does not use
// for this polynomial. Without it, checksums are a seventh of the cost of an 8 KiB step.
func extendByFolding(sum uint32, more []byte) (_ uint32, rest []byte) {
	if !canFold {
		return sum, more
	}
	whole := len(more) / foldBytes * foldBytes
	return ^fold(^sum, more[:whole]), more[whole:]
}

// fold updates a bare CRC-32C, with no inversions, by one or more blocks of foldBytes.
//
//go:noescape
func fold(crc uint32, blocks []byte) uint32
