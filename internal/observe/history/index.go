package history

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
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
const (
	indexSuffix        = ".ids"
	hashBytes, idBytes = 8, 12
)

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
	return index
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
		// A torn last entry is too short to be read.
		for at := len(index) - len(index)%(hashBytes+idBytes); at > 0 && len(ids) < maxAttempts; at -= hashBytes + idBytes {
			if entry := index[at-hashBytes-idBytes : at]; wanted[[hashBytes]byte(entry)] {
				ids = append(ids, hex.EncodeToString(entry[hashBytes:]))
			}
		}
	}
	slices.Sort(ids)
	traces, err := readCompletions(dir, files, slices.Compact(ids))
	return traces, errors.Join(append(errs, err)...)
}
