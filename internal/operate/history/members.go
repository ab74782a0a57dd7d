package history

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"slices"

	"fernhollow.example/baton"
)

// memberStart begins every gzip member that a store writes: the magic number, deflate and no flags.
var memberStart = []byte{0x1f, 0x8b, 8, 0}

// readFile returns what a file's sound members have on some ids. Each flush is a member with its own
// checksum, so damage costs only the flushes that it touches. It is an error, unlike a torn last write.
func readFile(path string, ids []string) ([]baton.Trace, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) { // it has just expired
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()

	byID := map[string][]baton.Trace{}
	members := memberReader{file: io.NewSectionReader(file, 0, math.MaxInt64), buffer: bufio.NewReader(nil)}
	var damage error
	for members.seek(0); members.more(); {
		start := members.offset()
		records, err := members.read(ids)
		if err != nil {
			if members.skipToNext(start+1) || !errors.Is(err, io.ErrUnexpectedEOF) {
				damage = fmt.Errorf("%s is damaged at byte %d: %w", path, start, err)
			}
			continue
		}
		for _, r := range records {
			byID[r.id()] = r.applyTo(byID[r.id()])
		}
	}
	return slices.Concat(slices.Collect(maps.Values(byID))...), errors.Join(damage, members.err)
}

// memberReader reads a file one gzip member at a time.
type memberReader struct {
	file   *io.SectionReader
	buffer *bufio.Reader // gzip takes no more from it than a member's own bytes
	text   gzip.Reader
	err    error // of the disk
}

func (m *memberReader) seek(offset int64) {
	_, _ = m.file.Seek(offset, io.SeekStart) // a section only notes the offset
	m.buffer.Reset(m.file)
}

func (m *memberReader) offset() int64 {
	read, _ := m.file.Seek(0, io.SeekCurrent)
	return read - int64(m.buffer.Buffered())
}

func (m *memberReader) more() bool {
	_, err := m.buffer.Peek(1)
	if err != nil && !errors.Is(err, io.EOF) {
		m.err = err
	}
	return err == nil
}

// skipToNext goes to the first start of a member from an offset on, and reports whether there is one.
func (m *memberReader) skipToNext(offset int64) bool {
	for m.seek(offset); m.more(); _, _ = m.buffer.Discard(1) {
		if next, _ := m.buffer.Peek(len(memberStart)); bytes.Equal(next, memberStart) {
			return true
		}
	}
	return false
}

// read returns the next member's records on some ids. They count only if there is no error.
func (m *memberReader) read(ids []string) (records []record, err error) {
	if err := m.text.Reset(m.buffer); err != nil {
		return nil, err
	}
	m.text.Multistream(false)
	lines := bufio.NewScanner(&m.text)
	lines.Buffer(nil, maxLineBytes)
	for lines.Scan() {
		// Only the wanted lines are worth decoding. A record's first id is its completion's.
		_, rest, _ := bytes.Cut(lines.Bytes(), []byte(`"id":"`))
		id, _, _ := bytes.Cut(rest, []byte(`"`))
		var r record
		if slices.Contains(ids, string(id)) && json.Unmarshal(lines.Bytes(), &r) == nil && r != (record{}) {
			records = append(records, r)
		}
	}
	return records, lines.Err()
}
