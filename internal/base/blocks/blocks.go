// Package blocks is an append-only array of equal-sized records, kept in pooled blocks.
//
// Records never move, so appending costs the same at any length, and a record can be read while
// another goroutine fills the space after it.
package blocks

import (
	"math/bits"
	"sync"
	"unsafe"

	"fernhollow.example/baton/internal/base/prefetch"
)

const (
	maxRecordsPerBlock = 128
	maxBlockBytes      = 256 << 10
	maxPrefetchBytes   = 128
)

// Pool makes arrays of one record size, and reuses their blocks.
type Pool struct {
	recordBytes int
	shift       int // a block has 1<<shift records
	free        sync.Pool
	shared      map[string]sharedBlock // by their contents
	lent        map[*byte]*Loan
}

// NewPool returns a pool for records of the given size.
func NewPool(recordBytes int) *Pool {
	p := &Pool{recordBytes: recordBytes, shift: shiftFor(recordBytes), shared: map[string]sharedBlock{}, lent: map[*byte]*Loan{}}
	p.free.New = func() any { return unsafe.SliceData(make([]byte, recordBytes<<p.shift)) }
	return p
}

func shiftFor(recordBytes int) int {
	records := min(max(maxBlockBytes/max(recordBytes, 1), 1), maxRecordsPerBlock)
	return bits.Len(uint(records)) - 1
}

// Bytes is the memory that an array of some records takes, in whole blocks.
func Bytes(recordBytes, records int) int64 {
	shift := shiftFor(recordBytes)
	return int64((records+1<<shift-1)>>shift<<shift) * int64(recordBytes)
}

// A block is known by its first byte. A pointer to a slice would be one more cache miss on the way to a record.
func (p *Pool) get() *byte {
	block, _ := p.free.Get().(*byte)
	return block
}

func (p *Pool) bytes(block *byte) []byte { return unsafe.Slice(block, p.recordBytes<<p.shift) }

// NewArray returns an empty array.
func (p *Pool) NewArray() Array { return Array{pool: p} }

// Array is a sequence of records. It is not safe for concurrent use.
type Array struct {
	pool   *Pool
	blocks []*byte
	last   []byte // the last block, so that the newest records are one load away
	length int
	first  int // the records below it are gone
	shared int // how many of the first blocks are
	forked int // likewise, with a fork
}

// Len returns the number of records.
func (a *Array) Len() int { return a.length }

// First returns the lowest index that can be read.
func (a *Array) First() int { return a.first }

// Space returns room for between 1 and want more records, with arbitrary contents.
// They count once Commit is called.
func (a *Array) Space(want int) (room []byte, count int) {
	p := a.pool
	offset := a.length & (1<<p.shift - 1)
	count = min(want, 1<<p.shift-offset)
	if a.length>>p.shift == len(a.blocks) {
		block := p.get()
		a.blocks, a.last = append(a.blocks, block), p.bytes(block)
	}
	return a.last[offset*p.recordBytes : (offset+count)*p.recordBytes], count
}

// Prefetch fetches the start of the next Space.
func (a *Array) Prefetch() {
	p := a.pool
	if start := a.length & (1<<p.shift - 1) * p.recordBytes; start > 0 && a.last != nil {
		prefetch.Bytes(a.last[start : start+min(p.recordBytes, maxPrefetchBytes)])
	}
}

// PrefetchLast fetches the start of the last record.
func (a *Array) PrefetchLast() {
	if a.length > a.first {
		record := a.At(a.length - 1)
		prefetch.Bytes(record[:min(len(record), maxPrefetchBytes)])
	}
}

// Commit adds the first count records of the last Space. With -1, it turns the last record back into space.
func (a *Array) Commit(count int) { a.length += count }

// Truncate drops the records from length on, of which none may be shared, forked or lent.
func (a *Array) Truncate(length int) {
	shift := a.pool.shift
	kept := (length + 1<<shift - 1) >> shift
	a.giveBack(kept, len(a.blocks))
	a.blocks, a.last, a.length = a.blocks[:kept], nil, length
	if kept > 0 {
		a.last = a.pool.bytes(a.blocks[kept-1])
	}
}

// Append adds count records, copied from src.
func (a *Array) Append(src []byte, count int) {
	for count > 0 {
		room, n := a.Space(count)
		src, count = src[copy(room, src):], count-n
		a.Commit(n)
	}
}

// Run returns between 1 and want records that lie together, starting at from.
func (a *Array) Run(from, want int) (records []byte, count int) {
	p := a.pool
	offset := from & (1<<p.shift - 1)
	count = min(want, 1<<p.shift-offset, a.length-from)
	block := a.last
	if index := from >> p.shift; index != len(a.blocks)-1 {
		block = p.bytes(a.blocks[index])
	}
	return block[offset*p.recordBytes : (offset+count)*p.recordBytes], count
}

// At returns one record.
func (a *Array) At(index int) []byte {
	record, _ := a.Run(index, 1)
	return record
}

// CopyTo copies count records, starting at from, into dst.
func (a *Array) CopyTo(dst []byte, from, count int) {
	for count > 0 {
		records, n := a.Run(from, count)
		dst, from, count = dst[copy(dst, records):], from+n, count-n
	}
}

// Forget gives back the blocks that hold only records below index.
func (a *Array) Forget(index int) {
	shift := a.pool.shift
	a.giveBack(a.first>>shift, index>>shift)
	a.first = max(a.first, index>>shift<<shift)
}

func (a *Array) giveBack(from, to int) {
	for i := from; i < to; i++ {
		if block := a.blocks[i]; block != nil && i >= a.forked && (i >= a.shared || a.pool.leave(block)) {
			a.pool.put(block)
		}
		a.blocks[i] = nil
	}
}

// Skip forgets every record, and adds count more that are forgotten already.
func (a *Array) Skip(count int) {
	shift := a.pool.shift
	a.giveBack(a.first>>shift, len(a.blocks))
	a.length += count
	a.blocks = append(a.blocks, make([]*byte, max(a.length>>shift-len(a.blocks), 0))...)[:a.length>>shift]
	a.last, a.first = nil, a.length
}

// Free empties the array and gives its blocks back to the pool.
func (a *Array) Free() {
	a.giveBack(0, len(a.blocks))
	a.blocks, a.last, a.length, a.first, a.shared, a.forked = a.blocks[:0], nil, 0, 0, 0, 0
}
