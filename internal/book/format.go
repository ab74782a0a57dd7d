package book

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"fernhollow.example/baton/internal/base/codec"
)

// format starts a stored book. It also stands for the way in which a seed becomes an input and a result a digest.
// A release that changes those must keep its books under other names, or it would find every engine wrong.
const format = 1

// ErrFormat is for stored bytes that are no book, or one of a later release.
var ErrFormat = errors.New("the book of answers is not in format 1, the one that this program knows")

// Fields writes or reads a book.
func Fields(c *codec.Codec, b *Book) {
	c.Int64(&b.Edition)
	c.String(&b.Program)
	codec.List(c, &b.Pages, func(c *codec.Codec, p *Page) {
		c.Uint64(&p.Seed)
		flag(c, &p.Caught)
		c.Byte(&p.Erasures)
		codec.List(c, &p.Answers, answerFields)
	})
}

func answerFields(c *codec.Codec, a *Answer) {
	c.Uint64(&a.Digest)
	flag(c, &a.Junior)
	if c.Byte(&a.Machines); a.Machines == 1 {
		c.Uint32(&a.Host)
		c.Byte(&a.Processes)
	}
}

// flag is codec.Codec.Bool, but stores nothing while it writes, since pages are shared.
func flag(c *codec.Codec, v *bool) {
	value := *v
	if c.Bool(&value); value != *v {
		*v = value
	}
}

// Valid reports whether a book that has been read is one that this package could have made.
func (b Book) Valid() bool {
	for i, page := range b.Pages {
		if len(page.Answers) > maxAnswers || i > 0 && page.Seed <= b.Pages[i-1].Seed {
			return false
		}
		for j, a := range page.Answers {
			if a.Digest == 0 || a.Machines == 0 || j > 0 && a.Digest <= page.Answers[j-1].Digest {
				return false
			}
		}
	}
	return len(b.Pages) <= MaxPages
}

// Encode returns the stored form of some books. A full one takes about 6 KiB.
func Encode(books ...Book) []byte {
	var c codec.Codec
	c.StartWriting([]byte{format})
	codec.List(&c, &books, Fields)
	return binary.LittleEndian.AppendUint32(c.Rest(), crc32.ChecksumIEEE(c.Rest()))
}

// Decode is the inverse of Encode. A checksum keeps a damaged copy from condemning sound machines.
func Decode(stored []byte) (books []Book, err error) {
	end := len(stored) - crc32.Size
	if end < 1 || stored[0] != format || binary.LittleEndian.Uint32(stored[end:]) != crc32.ChecksumIEEE(stored[:end]) {
		return nil, ErrFormat
	}
	var c codec.Codec
	c.StartReading(stored[1:end])
	codec.List(&c, &books, Fields)
	if c.Err() != nil || slices.ContainsFunc(books, func(b Book) bool { return !b.Valid() }) {
		return nil, ErrFormat
	}
	return books, nil
}
