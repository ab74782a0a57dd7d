package external

import (
	"crypto/sha256"
	"errors"
	"maps"
	"sync"
	"time"
)

const (
	// An input is refused for suspectTime once maxLosses engines have ended while they had it. One could be chance.
	maxLosses   = 2
	suspectTime = 10 * time.Minute
	maxSuspects = 1024
)

var errEndsEngines = errors.New("it has ended the tokenizer twice")

// suspects has the inputs that an engine had when it was lost.
type suspects struct {
	mu       sync.Mutex
	byDigest map[[sha256.Size]byte]suspect
}

type suspect struct {
	losses int
	at     time.Time
}

func (s *suspects) losses(input []byte) int {
	s.mu.Lock()
	maps.DeleteFunc(s.byDigest, func(_ [sha256.Size]byte, known suspect) bool { return time.Since(known.at) > suspectTime })
	none := len(s.byDigest) == 0
	s.mu.Unlock()
	if none {
		return 0
	}
	digest := sha256.Sum256(input)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byDigest[digest].losses
}

// add returns an input's losses, with this one.
func (s *suspects) add(input []byte) int {
	digest := sha256.Sum256(input)
	s.mu.Lock()
	defer s.mu.Unlock()
	losses := s.byDigest[digest].losses + 1
	if losses > 1 || len(s.byDigest) < maxSuspects {
		s.byDigest[digest] = suspect{losses, time.Now()}
	}
	return losses
}

// clear forgets an input that an engine has survived.
func (s *suspects) clear(input []byte) {
	digest := sha256.Sum256(input)
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.byDigest, digest)
}
