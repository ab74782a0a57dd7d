package history

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"fernhollow.example/baton"
)

// A client's request id does not say when its request came, so it needs an index. Beside a file of
// records stands one that ends in indexSuffix. For each start with a request id it has the first
// hashBytes of the SHA-256 of that id in lower case, then the 12 bytes of the completion id.
// An entry that begins with sealMark is a seal: it has a checksum of those since the last.
const (
	indexSuffix        = ".ids"
	hashBytes, idBytes = 8, 12
	entryBytes         = hashBytes + idBytes
	sealMark           = "checksum"
)

func sealOf(entries []byte) []byte {
	sum := sha256.Sum256(entries)
	return append([]byte(sealMark), sum[:idBytes]...)
}

// isSound checks an index of a bucket. Entries with no seal after them, as in a torn write or an
// older file, can only be checked to belong there.
func isSound(index []byte, bucket string) bool {
	start := 0
	for at := 0; at < len(index); at += entryBytes {
		if string(index[at:at+hashBytes]) == sealMark {
			if !bytes.Equal(index[at:at+entryBytes], sealOf(index[start:at])) {
				return false
			}
			start = at + entryBytes
		}
	}
	for entry := range slices.Chunk(index[start:], entryBytes) {
		if bucket != strayBucket && bucketAt(acceptedAt(hex.EncodeToString(entry[hashBytes:]))) != bucket {
			return false
		}
	}
	return true
}

func hashOf(requestID string) []byte {
	sum := sha256.Sum256([]byte(strings.ToLower(requestID)))
	return sum[:hashBytes]
}

func indexOf(records []record) (index []byte) {
	for _, r := range records {
		if r.Trace == nil || r.Trace.RequestID == "" || !r.Trace.Ended.IsZero() {
			continue
		}
		if id, err := hex.DecodeString(r.Trace.ID); err == nil && len(id) == idBytes {
			index = append(append(index, hashOf(r.Trace.RequestID)...), id...)
		}
	}
	if len(index) == 0 {
		return nil
	}
	return append(index, sealOf(index)...)
}

// readByRequestID searches the newest indexes first, and stops at maxAttempts completions.
func readByRequestID(dir string, files []fs.DirEntry, requestIDs []string) ([]baton.Trace, error) {
	var ids []string
	var errs []error
	wanted := map[[hashBytes]byte]bool{}
	for _, requestID := range requestIDs {
		wanted[[hashBytes]byte(hashOf(requestID))] = true
	}
	for _, file := range slices.Backward(files) {
		parts := fileName.FindStringSubmatch(file.Name())
		if parts == nil || parts[1] != version || parts[3] != indexSuffix || len(ids) == maxAttempts {
			continue
		}
		index, err := os.ReadFile(filepath.Join(dir, file.Name()))
		if !errors.Is(err, fs.ErrNotExist) { // it may just have expired
			errs = append(errs, err)
		}
		index = index[:len(index)-len(index)%entryBytes] // a torn last entry is too short to be read
		if !isSound(index, parts[2]) {
			errs = append(errs, fmt.Errorf("%s is damaged, so ask by the completion's id", filepath.Join(dir, file.Name())))
		}
		for at := len(index); at > 0 && len(ids) < maxAttempts; at -= entryBytes {
			if entry := index[at-entryBytes : at]; wanted[[hashBytes]byte(entry)] {
				ids = append(ids, hex.EncodeToString(entry[hashBytes:]))
			}
		}
	}
	slices.Sort(ids)
	traces, err := readCompletions(dir, files, slices.Compact(ids))
	return traces, errors.Join(append(errs, err)...)
}
