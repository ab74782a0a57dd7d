package usage

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"fernhollow.example/baton/internal/operate/history"
)

const (
	lineStart = `{"v":`
	gzipStart = "\x1f\x8b"
	// padding may surround a line. A power cut leaves zero bytes, and joined files their byte order marks.
	padding = " \t\r\x00\x1a\ufeff"
	// maxLineBytes has room for the zeroes that may stand for all of one write.
	maxLineBytes = 2 * maxQueuedBytes
)

// finder lists the files of usage in folders, at any depth and through links.
type finder struct {
	files   []string
	skipped []string // for their names
	visited map[string]bool
}

// add takes a file of any name, or a folder.
func (f *finder) add(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		f.files = append(f.files, path)
		return nil
	}
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil || f.visited[resolved] {
		return err
	}
	f.visited[resolved] = true
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		switch inside := filepath.Join(path, entry.Name()); {
		case strings.HasPrefix(entry.Name(), "."+filePrefix), entry.Name() == "lost+found", history.IsFile(entry.Name()):
		case strings.HasPrefix(entry.Name(), "."):
			f.skipped = append(f.skipped, inside)
		case isFolder(inside):
			err = errors.Join(err, f.add(inside))
		case usageFile.MatchString(entry.Name()):
			f.files = append(f.files, inside)
		default:
			f.skipped = append(f.skipped, inside)
		}
	}
	return err
}

// usageFile allows for the names that copying and packing give.
var usageFile = regexp.MustCompile(`(?i)\.jsonl`)

var droppedFile = regexp.MustCompile(droppedPrefix + `(\d{1,9})-([0-9a-f]{24})`)

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// readFile passes each whole line to take, and returns the number of torn ones.
func readFile(ctx context.Context, path string, take func(requestID, *line)) (torn int, err error) {
	file, err := os.Open(path)
	if err != nil {
		if strings.HasPrefix(filepath.Base(path), snapshotPrefix) {
			return 0, ignoreAbsence(err) // its requests have ended since it was listed
		}
		return 0, err
	}
	defer file.Close()
	readName(filepath.Base(path), take)
	content, err := unpack(file)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	lines := bufio.NewScanner(transform.NewReader(content, unicode.BOMOverride(transform.Nop)))
	lines.Buffer(nil, maxLineBytes)
	for number := 1; ctx.Err() == nil && lines.Scan(); number++ {
		count, err := readLine(lines.Bytes(), take)
		if err != nil {
			return torn, fmt.Errorf("%s, line %d: %w", path, number, err)
		}
		torn += count
	}
	if err := lines.Err(); err != nil {
		return torn, fmt.Errorf("%s: %w", path, err)
	}
	return torn, ctx.Err()
}

// readName passes on the note of dropped lines that a file's name may be.
func readName(name string, take func(requestID, *line)) {
	if parts := droppedFile.FindStringSubmatch(name); parts != nil {
		lines, _ := strconv.ParseUint(parts[1], 10, 32) // the pattern has checked both
		id, _ := hex.DecodeString(parts[2])
		take(requestID(id), &line{Outcome: dropped, Lines: uint32(lines)})
	}
}

// unpack also goes by a file's first bytes, since copying may change the end of its name.
func unpack(file *os.File) (io.Reader, error) {
	content := bufio.NewReader(file)
	if start, _ := content.Peek(len(gzipStart)); string(start) == gzipStart || strings.HasSuffix(file.Name(), ".gz") {
		return gzip.NewReader(content)
	}
	return content, nil
}

// readLine allows for several records in a line, as when a file has been joined to one with a torn end.
func readLine(text []byte, take func(requestID, *line)) (torn int, err error) {
	for {
		if text = bytes.Trim(text, padding); len(text) == 0 {
			return torn, nil
		}
		end := len(text)
		if next := bytes.Index(text[1:], []byte(lineStart)); next >= 0 {
			end = 1 + next
		}
		switch id, l, err := parse(bytes.TrimRight(text[:end], padding)); {
		case errors.Is(err, io.ErrUnexpectedEOF):
			torn++
		case err != nil:
			return torn, err
		default:
			take(id, l)
		}
		text = text[end:]
	}
}

// absent is in a count that a line lacks.
const absent = math.MaxUint32

func parse(text []byte) (id requestID, _ *line, _ error) {
	l := &line{PromptTokens: absent, CachedTokens: absent, OutputTokens: absent}
	err := json.Unmarshal(text, l)
	raw, _ := hex.AppendDecode(id[:0], []byte(l.ID)) // it stops short at a bad digit
	switch {
	case l.V > version:
		err = fmt.Errorf("it has version %d of the format, and this program reads %d", l.V, version)
	case err != nil:
		err = fmt.Errorf("it is not a usage record: %w", err)
	case l.V != version || l.Accepted.IsZero() || l.Outcome == "":
		err = errors.New(`it lacks "v", "accepted" or "outcome"`)
	case max(l.PromptTokens, l.CachedTokens, l.OutputTokens) == absent:
		err = errors.New(`it lacks "prompt_tokens", "cached_tokens" or "output_tokens"`)
	case l.Key == "" && l.Outcome != dropped:
		err = errors.New(`it lacks "key"`)
	case len(raw) != len(id) || len(l.ID) != 2*len(id):
		err = fmt.Errorf("its id, %.40q, is not a completion's", l.ID)
	}
	return id, l, err
}
