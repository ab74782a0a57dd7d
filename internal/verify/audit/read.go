package audit

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"fernhollow.example/baton/internal/record"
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
		if damage := r.checkUnread(); damage != nil {
			err = fmt.Errorf("read %s: %w", path, damage)
		}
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
func (r *reader) next() (record.Event, error) {
	prefix, err := r.in.Peek(lengthBytes)
	if err != nil {
		return record.Event{}, err
	}
	size := int(binary.LittleEndian.Uint16(prefix))
	if size == 0 || size > maxEntrySize {
		return record.Event{}, io.EOF
	}
	entry, err := r.in.Peek(lengthBytes + size + 1)
	if err != nil {
		return record.Event{}, err
	}
	body := entry[lengthBytes : lengthBytes+size]
	if checkByte(body) != entry[len(entry)-1] {
		return record.Event{}, io.EOF
	}
	if r.codec == nil {
		r.codec = new(codec)
	}
	e, err := r.codec.decodeBody(body)
	if err != nil {
		return record.Event{}, io.EOF
	}
	_, err = r.in.Discard(len(entry))
	return e, err
}

// checkUnread is for a record that stops before its process has closed it. If the file does end with
// that entry, the process wrote everything, and what stopped the reading is damage.
func (r *reader) checkUnread() error {
	info, err := r.file.Stat()
	if err != nil {
		return err
	}
	tail := make([]byte, min(info.Size(), maxEntrySize))
	if _, err := r.file.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return err
	}
	for ; len(tail) > lengthBytes+1; tail = tail[1:] {
		body := tail[lengthBytes : len(tail)-1]
		if int(binary.LittleEndian.Uint16(tail)) == len(body) && record.Kind(body[0]) == closed && checkByte(body) == tail[len(tail)-1] {
			return errors.New("the record is damaged: it has its end, but not all that came before")
		}
	}
	return nil
}

func (r *reader) close() {
	_ = r.file.Close() // it was only read
	r.codec = nil
}
