package history

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/http/requestid"
)

// A file is named VERSION-BUCKET-WRITER.jsonl.gz, such as v1-20270105T1328Z-K7Q2M4XA.jsonl.gz.
//
// BUCKET is the minute in which its completions were first accepted. An id starts with that time,
// so a lookup needs no index. WRITER is random, so that gateways can share a folder and nothing is
// ever appended to a write that a crash tore. Each flush appends one gzip member, with one [record]
// to a line. A change that an older reader would get wrong takes a new VERSION.
// index.go describes the files that stand beside these.
const (
	version = "v1"
	suffix  = ".jsonl.gz"
	// strayBucket takes ids from far in the past or the future. A resuming client chooses its id,
	// and must not be able to make a file for each request.
	strayBucket = "stray"
	// maxLineBytes is far above a trace with all the moves that it may keep.
	maxLineBytes = 4 << 20
	// maxAttempts is how many of the times that one id was accepted a lookup returns: the latest.
	maxAttempts = 64
)

const (
	minutePattern = `\d{8}T\d{4}Z`
	writerPattern = `[A-Z2-7]{8}`
)

var (
	// fileName splits the names of any version's files, for reading.
	fileName = regexp.MustCompile(`^(v\d+)-(` + minutePattern + `|` + strayBucket + `)-\w+(\.jsonl\.gz|\.ids)$`)
	// ownFile matches exactly the names that this version writes. The folder may hold other people's
	// data, so nothing else is ever removed.
	ownFile = regexp.MustCompile(`^` + version + `-(` + minutePattern + `-` + writerPattern + `|` +
		strayBucket + `-` + writerPattern + `_` + minutePattern + `)(\.jsonl\.gz|\.ids)$`)
)

// IsFile reports whether a name is that of a history's file.
func IsFile(name string) bool { return fileName.MatchString(name) }

// record has one of its fields: a trace at its start or its end, or a move in between.
type record struct {
	Trace *baton.Trace `json:"trace,omitempty"`
	Move  *baton.Move  `json:"move,omitempty"`
}

func (r record) id() string {
	if r.Move != nil {
		return r.Move.ID
	}
	return r.Trace.ID
}

var completionID = regexp.MustCompile(`^(?:` + strings.Join(requestid.CompletionPrefixes, "|") + `)?([0-9a-f]{24})$`)

// ParseID returns what to look up for a completion id as a client was given it, or a client's own X-Request-Id.
// It also takes the command that the live page shows for a completion.
func ParseID(text string) (string, error) {
	text = strings.TrimSpace(text)
	if parts := completionID.FindStringSubmatch(strings.TrimPrefix(strings.ToLower(text), "baton trace ")); parts != nil {
		return parts[1], nil
	}
	if !requestid.Valid(text) {
		return "", fmt.Errorf("%.80q is not a completion id, such as cmpl-6b3cf1078f9722cd7917e402, or an X-Request-Id of up to %d ASCII characters",
			text, requestid.MaxBytes)
	}
	return text, nil
}

func acceptedAt(id string) time.Time {
	seconds, _ := strconv.ParseInt(id[:min(len(id), 8)], 16, 64) // anything else becomes a stray
	return time.Unix(seconds, 0)
}

func bucketAt(t time.Time) string { return t.UTC().Format("20060102T1504Z") }

// Read returns what a folder has on a completion id, or else on a request id, and an error for
// files that it could not read in full. A trace that may have lost its end to them has that in its Error.
func Read(dir, id string) (traces []baton.Trace, err error) {
	files, listErr := os.ReadDir(dir)
	requestIDs := []string{id}
	if completionID.MatchString(id) {
		traces, err = readCompletions(dir, files, []string{id})
		for _, prefix := range requestid.CompletionPrefixes { // ParseID may have taken one off a client's own id
			requestIDs = append(requestIDs, prefix+id)
		}
	}
	if len(traces) == 0 {
		var indexErr error
		traces, indexErr = readByRequestID(dir, files, requestIDs)
		err = cmp.Or(indexErr, err)
	}
	explainMissingEnds(traces, err)
	return traces, errors.Join(listErr, err)
}

func explainMissingEnds(traces []baton.Trace, err error) {
	for i := range traces {
		if err != nil && traces[i].Outcome == Interrupted {
			traces[i].Error = err.Error()
		}
	}
}

// EndIsUnreadable reports whether a trace's end may be in a part of the history that could not be read.
func EndIsUnreadable(trace baton.Trace) bool {
	return trace.Outcome == Interrupted && trace.Error != ""
}

func readCompletions(dir string, files []fs.DirEntry, ids []string) (traces []baton.Trace, err error) {
	byBucket := map[string][]string{strayBucket: ids}
	for _, id := range ids {
		bucket := bucketAt(acceptedAt(id))
		byBucket[bucket] = append(byBucket[bucket], id)
	}
	var errs []error
	for _, file := range files {
		switch parts := fileName.FindStringSubmatch(file.Name()); {
		case parts == nil || parts[3] != suffix || len(byBucket[parts[2]]) == 0:
		case parts[1] != version:
			errs = append(errs, fmt.Errorf("%s has another version of the format; this program reads %s", file.Name(), version))
		default:
			found, err := readFile(filepath.Join(dir, file.Name()), byBucket[parts[2]])
			traces, errs = Merge(traces, found), append(errs, err)
		}
	}
	return traces, errors.Join(errs...)
}

func (r record) applyTo(traces []baton.Trace) []baton.Trace {
	if r.Trace != nil {
		if r.Trace.Ended.IsZero() {
			r.Trace.Outcome = Interrupted
		}
		return Merge(traces, []baton.Trace{*r.Trace})
	}
	if last := len(traces) - 1; r.Move != nil && last >= 0 && traces[last].Outcome == Interrupted {
		traces[last].Moves = append(traces[last].Moves, *r.Move)
	}
	return traces
}

// Interrupted is the outcome of a generation that has a start on record and no end. Unless its
// gateway says that it is still running, the gateway died under it.
const Interrupted = "interrupted"

// Merge joins what several sources know of one id. It keeps the best-informed trace of each time
// that the request was accepted, oldest first.
func Merge(sources ...[]baton.Trace) []baton.Trace {
	knowledge := func(t baton.Trace) int {
		switch {
		case !t.Ended.IsZero():
			return 2
		case t.Outcome != Interrupted:
			return 1
		}
		return 0
	}
	all := slices.Concat(sources...)
	slices.SortStableFunc(all, func(a, b baton.Trace) int {
		if order := a.Began.Compare(b.Began); order != 0 {
			return order
		}
		return knowledge(b) - knowledge(a)
	})
	all = slices.CompactFunc(all, func(a, b baton.Trace) bool { return a.Began.Equal(b.Began) && a.ID == b.ID })
	return all[max(len(all)-maxAttempts, 0):]
}
