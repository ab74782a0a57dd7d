package call

import (
	"bufio"
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"slices"

	"fernhollow.example/baton/endpoint"
)

// A handover travels as a stream of bytes, which an empty message ends: the gob of a handover, and then
// the bodies that were too much for it.
const (
	// maxInline bounds the bodies in the gob. gob copies its value several times, each in one piece. A
	// collection waits for such a copy with the whole process stopped, so a large one can cost the lease.
	maxInline = 16 << 20
	// versionWithRest is that of a handover whose gob is not all of it.
	versionWithRest = 2
)

type handover struct {
	Version int
	State   []byte
	History history
	Rest    []int // for each of bodies, its size if it follows the gob, or else 0
}

func (h *handover) bodies() []*[]byte {
	bodies := []*[]byte{&h.State}
	for _, e := range h.History.Calls {
		bodies = append(bodies, &e.Outcome.Body)
	}
	return bodies
}

// pack returns a handover's messages. They share no memory with the state, which is the service's.
func pack(state []byte, past history) ([][]byte, error) {
	if len(state) > MaxState {
		return nil, fmt.Errorf("a state of %d bytes exceeds the limit of %d", len(state), MaxState)
	}
	h := handover{Version: version, State: state, History: past, Rest: make([]int, 1+len(past.Calls))}
	var rest [][]byte
	room := maxInline
	for i, body := range h.bodies() {
		if len(*body) <= room {
			room -= len(*body)
			continue
		}
		for chunk := range slices.Chunk(*body, endpoint.MaxMessage) {
			if body == &h.State {
				chunk = slices.Clone(chunk)
			}
			rest = append(rest, chunk)
		}
		h.Version, h.Rest[i], *body = versionWithRest, len(*body), nil
	}
	var head bytes.Buffer
	if err := gob.NewEncoder(&head).Encode(h); err != nil {
		return nil, err
	}
	return slices.Concat(slices.Collect(slices.Chunk(head.Bytes(), endpoint.MaxMessage)), rest, [][]byte{nil}), nil
}

// unpack reads a handover to its end. Its state is never nil, which would mean a crash.
func unpack(from io.Reader) (*handover, error) {
	stream := bufio.NewReader(from) // or else gob would read ahead into a buffer of its own
	h := &handover{State: []byte{}}
	if err := gob.NewDecoder(stream).Decode(h); err != nil {
		return nil, err
	}
	if h.Version != version && h.Version != versionWithRest {
		return nil, fmt.Errorf("its last holder's handover is of the unknown version %d", h.Version)
	}
	bodies := h.bodies()
	for i, size := range h.Rest {
		if i >= len(bodies) || size < 0 || size > MaxState {
			return nil, fmt.Errorf("its last holder's handover has a stray body of %d bytes", size)
		}
		if size > 0 {
			*bodies[i] = make([]byte, size)
			if _, err := io.ReadFull(stream, *bodies[i]); err != nil {
				return nil, err
			}
		}
	}
	_, err := io.Copy(io.Discard, stream)
	return h, err
}

// messageReader reads a link's messages as one stream, up to an empty one.
type messageReader struct {
	ctx     context.Context
	link    *endpoint.Link
	unread  []byte
	failure error // the link's
}

func (r *messageReader) Read(into []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.unread, r.failure = r.link.Receive(r.ctx); r.failure != nil {
			return 0, r.failure
		}
		if len(r.unread) == 0 {
			return 0, io.EOF
		}
	}
	count := copy(into, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
