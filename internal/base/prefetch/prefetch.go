// Package prefetch asks the processor for memory that is about to be used, without waiting for it.
//
// A step touches a dozen cache lines that nothing has touched since the generation's last token.
// One at a time, those misses cost more than all the rest of the step. Asked for together, for a
// whole frame, they overlap. These are only hints: no call reads or changes anything.
package prefetch

import "unsafe"

// valueBytes is how much is fetched of something whose size is unknown.
const valueBytes = 96

// Object fetches all of *p.
func Object[T any](p *T) { lines(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// Before fetches the fields of *p that come before one of them.
func Before[T, F any](p *T, field *F) {
	start := uintptr(unsafe.Pointer(p))
	lines(start, uintptr(unsafe.Pointer(field))-start)
}

// Value fetches the start of what an interface holds.
func Value(v any) { lines((*[2]uintptr)(unsafe.Pointer(&v))[1], valueBytes) }

// Bytes fetches a slice's contents.
func Bytes(b []byte) { lines(uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b))) }

// End fetches the place that the next append writes to.
func End[T any](s []T) {
	lines(uintptr(unsafe.Pointer(unsafe.SliceData(s)))+uintptr(len(s))*unsafe.Sizeof(s[0]), 1)
}
