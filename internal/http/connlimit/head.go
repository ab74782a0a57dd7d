package connlimit

import "sync"

const (
	// MaxHeadBytes bounds a request's first line and headers.
	MaxHeadBytes = 16 << 10
	// maxHeadLines bounds their number, since net/http takes some hundred bytes for the shortest.
	maxHeadLines = 200
	// A resume adds its cursor and a few lines to a head that may have been at the limits.
	resumeBytes, resumeLines = 2 << 10, 8
)

// head follows the bytes of a request up to its blank line. Its zero value expects a request.
type head struct {
	mu    sync.Mutex // net/http reads in the background while a handler runs
	state headState
}

type headState struct {
	bytes, lines    int
	inLine          bool
	ended, followed bool
}

func (h *head) expect() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.state = headState{}
}

// end says that the server has read the head, and reports whether any bytes have come after it.
func (h *head) end() (followed bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.state.ended = true
	return h.state.followed
}

// needsResumeRoom reports whether the head is past the limits of other requests.
func (h *head) needsResumeRoom() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.state.bytes > MaxHeadBytes || h.state.lines > maxHeadLines
}

// fits takes what has been read, and reports whether the head is still within the limits of a resume.
func (h *head) fits(read []byte) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := &h.state
	for _, b := range read {
		if s.ended {
			s.followed = true
			break
		}
		s.bytes++
		switch {
		case b == '\n' && s.inLine:
			s.lines, s.inLine = s.lines+1, false
		case b == '\n':
			s.ended = s.lines > 0 // net/http skips some blank lines before a request
		case b != '\r':
			s.inLine = true
		}
	}
	return s.bytes <= MaxHeadBytes+resumeBytes && s.lines <= maxHeadLines+resumeLines
}
