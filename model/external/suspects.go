package external

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"sync"
	"time"

	"fernhollow.example/baton/model"
)

const (
	// An input is refused for suspectTime once maxLosses engines have ended while they had it. One could be chance.
	maxLosses   = 2
	suspectTime = 10 * time.Minute
	maxSuspects = 1024
)

var errEndsEngines = errors.New("it has ended the tokenizer twice")

// answersBefore makes sure that an engine works before it is given an input with earlier losses.
// One sidecar may be behind all connections, and its one outage would otherwise count on each.
func answersBefore(c *conn, losses int) error {
	if losses == 0 {
		return nil
	}
	harmless := call{kind: askEncode, timeout: encodeTimeout, write: func(dst []byte) []byte { return append(dst, "Hello"...) }}
	if err := c.do(harmless); errors.Is(err, model.ErrEngineLost) {
		return context.Cause(c.lifetime) // which blames no call
	}
	return nil
}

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

// add returns an input's losses, with that of a call which began after earlier ones.
// Calls that overlapped count once, since one outage may have ended them all.
func (s *suspects) add(input []byte, earlier int) int {
	digest := sha256.Sum256(input)
	s.mu.Lock()
	defer s.mu.Unlock()
	losses := max(s.byDigest[digest].losses, earlier+1)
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
