// Package codec encodes fields in little-endian order.
//
// A message lists its fields once, in one method, and that method both writes and reads it.
package codec

import (
	"encoding/binary"
	"errors"
	"math"
	"time"
)

// ErrMalformed means that the bytes are not the message that they claim to be.
var ErrMalformed = errors.New("malformed message")

// Codec writes fields to a buffer, or reads them from one.
type Codec struct {
	buf     []byte
	reading bool
	failed  bool
}

// StartWriting makes the codec append to buf.
func (c *Codec) StartWriting(buf []byte) { *c = Codec{buf: buf} }

// StartReading makes the codec read from buf.
func (c *Codec) StartReading(buf []byte) { *c = Codec{buf: buf, reading: true} }

// Rest returns what has been written, or what has not been read.
func (c *Codec) Rest() []byte { return c.buf }

// Err reports whether a read ran out of bytes or met a value out of range.
func (c *Codec) Err() error {
	if c.failed {
		return ErrMalformed
	}
	return nil
}

func (c *Codec) take(n int) []byte {
	if len(c.buf) < n {
		c.failed, c.buf = true, nil
		return nil
	}
	taken := c.buf[:n]
	c.buf = c.buf[n:]
	return taken
}

// Byte is one byte.
func (c *Codec) Byte(v *uint8) {
	if !c.reading {
		c.buf = append(c.buf, *v)
	} else if b := c.take(1); b != nil {
		*v = b[0]
	}
}

// Uint32 is four bytes.
func (c *Codec) Uint32(v *uint32) {
	if !c.reading {
		c.buf = binary.LittleEndian.AppendUint32(c.buf, *v)
	} else if b := c.take(4); b != nil {
		*v = binary.LittleEndian.Uint32(b)
	}
}

// Uint64 is eight bytes.
func (c *Codec) Uint64(v *uint64) {
	if !c.reading {
		c.buf = binary.LittleEndian.AppendUint64(c.buf, *v)
	} else if b := c.take(8); b != nil {
		*v = binary.LittleEndian.Uint64(b)
	}
}

// Bool is one byte.
func (c *Codec) Bool(v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	c.Byte(&b)
	*v = b != 0
}

// Flags is up to eight booleans in one byte.
func (c *Codec) Flags(flags ...*bool) {
	var b uint8
	for bit, flag := range flags {
		if *flag {
			b |= 1 << bit
		}
	}
	c.Byte(&b)
	for bit, flag := range flags {
		*flag = b&(1<<bit) != 0
	}
}

// Count is a number from 0 to math.MaxInt32, in four bytes.
func (c *Codec) Count(v *int) {
	u := uint32(min(*v, math.MaxInt32))
	c.Uint32(&u)
	if c.reading {
		c.failed = c.failed || u > math.MaxInt32
		*v = int(u)
	}
}

// Int64 is eight bytes.
func (c *Codec) Int64(v *int64) {
	u := uint64(*v)
	c.Uint64(&u)
	*v = int64(u)
}

// Duration is nanoseconds, in eight bytes.
func (c *Codec) Duration(v *time.Duration) { c.Int64((*int64)(v)) }

// Span is a Duration that is not negative.
func (c *Codec) Span(v *time.Duration) {
	c.Duration(v)
	c.failed = c.failed || *v < 0
}

// Float is IEEE 754, in eight bytes.
func (c *Codec) Float(v *float64) {
	u := math.Float64bits(*v)
	c.Uint64(&u)
	*v = math.Float64frombits(u)
}

// String is a Count and that many bytes.
func (c *Codec) String(v *string) {
	n := len(*v)
	c.Count(&n)
	if c.reading {
		*v = string(c.take(n))
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// List is a Count and that many items, none of which is empty.
func List[T any](c *Codec, v *[]T, item func(*Codec, *T)) {
	n := len(*v)
	c.Count(&n)
	if c.reading {
		if c.failed = c.failed || n > len(c.buf); c.failed || n == 0 {
			return
		}
		*v = make([]T, n)
	}
	for i := range *v {
		item(c, &(*v)[i])
	}
}
