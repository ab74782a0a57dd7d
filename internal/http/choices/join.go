package choices

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
)

// Gateways and proxies write every reply and chunk as HEAD"choices":[{"index":0,...}],"usage":{...}}, where
// the choice and the usage may be missing. Quotes in strings are escaped, so no text can pass for these marks.
var (
	choicesMark = []byte(`"choices":[`)
	indexMark   = []byte(`{"index":0`)
	usageMark   = []byte(`],"usage":`)
)

// maxEventBytes is far more than any token's event.
const maxEventBytes = 4 << 20

type usage struct {
	Prompt     int `json:"prompt_tokens"`
	Completion int `json:"completion_tokens"`
	Total      int `json:"total_tokens"`
	Details    struct {
		Cached int `json:"cached_tokens"`
	} `json:"prompt_tokens_details"`
}

// add takes what follows usageMark.
func (u *usage) add(tail []byte) error {
	var more usage
	if err := json.NewDecoder(bytes.NewReader(tail)).Decode(&more); err != nil {
		return ErrMalformed
	}
	u.Prompt, u.Completion, u.Total = u.Prompt+more.Prompt, u.Completion+more.Completion, u.Total+more.Total
	u.Details.Cached += more.Details.Cached
	return nil
}

// ending closes the choices and the object.
func (u *usage) ending() []byte {
	text, _ := json.Marshal(u) // numbers cannot fail
	return fmt.Appendf(nil, "%s%s}", usageMark, text)
}

func index(i int) []byte { return fmt.Appendf(nil, `{"index":%d`, i) }

func joinWhole(replies []reply) (parts [][]byte, err error) {
	var total usage
	for i, reply := range replies {
		head, rest, _ := bytes.Cut(reply.body, choicesMark)
		rest, indexed := bytes.CutPrefix(rest, indexMark)
		end := bytes.LastIndex(rest, usageMark)
		if !indexed || end < 0 || total.add(rest[end+len(usageMark):]) != nil {
			return nil, ErrMalformed
		}
		if i == 0 {
			parts = append(parts, head, choicesMark)
		} else {
			parts = append(parts, []byte(","))
		}
		parts = append(parts, index(i), rest[:end])
	}
	return append(parts, total.ending(), []byte("\n")), nil
}

// stream is several choices' events on their way to one client.
type stream struct {
	mu    sync.Mutex
	out   *writer
	head  []byte // of the first chunk, which gives all the others its id
	total *usage // if the client asked for it
	ended bool   // by a failure
}

func joinStreams(out *writer, replies []reply, cancel func(error)) {
	out.begin(&replies[0])
	s := &stream{out: out}
	_ = s.flush() // a failure shows in the next write
	var running sync.WaitGroup
	for i, reply := range replies {
		begun := make(chan struct{})
		begin := sync.OnceFunc(func() { close(begun) })
		running.Go(func() {
			defer begin()
			if err := s.follow(i, reply, begin); err != nil {
				s.mu.Lock()
				defer s.mu.Unlock()
				s.ended = true
				cancel(err)
			}
		})
		<-begun // the SDKs fail unless choices first appear in order
	}
	running.Wait()
	if s.ended {
		panic(http.ErrAbortHandler) // the SDKs take a clean end for success
	}
	if s.total != nil {
		_ = out.write(s.head, choicesMark, s.total.ending(), []byte("\n\n"))
	}
	_ = out.write([]byte("data: [DONE]\n\n"))
}

func (s *stream) flush() error { return http.NewResponseController(s.out.ResponseWriter).Flush() }

var errFailed = errors.New("a choice has failed")

func (s *stream) follow(i int, from reply, passed func()) error {
	lines := bufio.NewScanner(from.Body)
	lines.Buffer(nil, maxEventBytes)
	for lines.Scan() {
		switch line := lines.Bytes(); {
		case string(line) == "data: [DONE]":
			for lines.Scan() { // hanging up before the body's end would count as leaving early
			}
			return nil
		case len(line) > 0:
			if err := s.pass(i, line); err != nil {
				return err
			}
			passed()
		}
	}
	return errFailed
}

func (s *stream) pass(i int, line []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	head, rest, isChunk := bytes.Cut(line, choicesMark)
	if s.ended {
		return errFailed
	}
	if !isChunk { // an error, which ends the whole answer
		s.ended = true
		return errors.Join(errFailed, s.out.write(line, []byte("\n\n")), s.flush())
	}
	if s.head == nil {
		s.head = bytes.Clone(head)
	}
	if tail, onlyUsage := bytes.CutPrefix(rest, usageMark); onlyUsage {
		if s.total == nil {
			s.total = &usage{}
		}
		return s.total.add(tail)
	}
	rest, indexed := bytes.CutPrefix(rest, indexMark)
	if !indexed {
		return ErrMalformed
	}
	return errors.Join(s.out.write(s.head, choicesMark, index(i), rest, []byte("\n\n")), s.flush())
}
