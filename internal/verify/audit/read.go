package audit

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

// errNoHeader marks a file that lost even its header to a power cut.
var errNoHeader = errors.New("the record is empty")

// reader reads one record file.
type reader struct {
	header
	file  *os.File
	in    *bufio.Reader
	codec *codec // made on first use, because it is large
}

func openRecord(path string) (*reader, error) {
	file, err := os.Open(path) //nolint:gosec // the user names the records to read
	if err != nil {
		return nil, err
	}
	r := &reader{file: file, in: bufio.NewReaderSize(file, 64<<10)}
	line, err := r.in.ReadSlice('\n')
	switch {
	case len(line) == 0 && errors.Is(err, io.EOF), len(line) > 0 && line[0] == 0:
		err = errNoHeader
	case err != nil || json.Unmarshal(line, &r.header) != nil || r.Format != format:
		err = fmt.Errorf("%s is not a record in the format %q", path, format)
	}
	if err != nil {
		_ = file.Close() // it was only read
		return nil, err
	}
	return r, nil
}

// next returns the next event, or io.EOF at the first entry that is missing or not whole. Whatever
// follows such an entry is part of a lost tail, since a power cut keeps pages in no special order.
func (r *reader) next() (Event, error) {
	prefix, err := r.in.Peek(lengthBytes)
	if err != nil {
		return Event{}, err
	}
	size := int(binary.LittleEndian.Uint16(prefix))
	if size == 0 || size > maxEntrySize {
		return Event{}, io.EOF
	}
	entry, err := r.in.Peek(lengthBytes + size + 1)
	if err != nil {
		return Event{}, err
	}
	body := entry[lengthBytes : lengthBytes+size]
	if checkByte(body) != entry[len(entry)-1] {
		return Event{}, io.EOF
	}
	if r.codec == nil {
		r.codec = new(codec)
	}
	e, err := r.codec.decodeBody(body)
	if err != nil {
		return Event{}, io.EOF
	}
	_, err = r.in.Discard(len(entry))
	return e, err
}

func (r *reader) close() {
	_ = r.file.Close() // it was only read
	r.codec = nil
}
