package openai

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"time"

	"fernhollow.example/baton/internal/http/requestid"
)

// This file refuses a flood's requests before net/http has seen them, which takes less than half of the CPU.
//
// It knows only the plainest case: a connection that has served its API key before, and a new request that has come
// whole, in one read. Anything else goes the usual way, and may be refused there. See journal/overload-costs-the-excess.md.

// readBuffer is the size of net/http's. It reads less while it holds some bytes already.
const readBuffer = 4 << 10

// regular is what a connection's last request for a completion has shown of its client.
type regular struct {
	server        *Server
	authorization string
	account       *account
	listed        *accounts // as of then
	// mayParse means that the present request has had its place in the intake.
	mayParse bool
}

// plainRequest is all that is needed to refuse a request.
type plainRequest struct{ authorization, id []byte }

var requestLines = [][]byte{
	[]byte("POST /v1/completions HTTP/1.1"), []byte("POST /v1/chat/completions HTTP/1.1"), []byte("POST /v1/responses HTTP/1.1"),
}

// readPlainRequest reports whether some bytes are exactly one new request for a completion, which keeps its connection.
func readPlainRequest(read []byte) (r plainRequest, ok bool) {
	head, body, whole := bytes.Cut(read, []byte("\r\n\r\n"))
	first, head, _ := bytes.Cut(head, []byte("\r\n"))
	if !whole || !slices.ContainsFunc(requestLines, func(line []byte) bool { return bytes.Equal(line, first) }) {
		return r, false
	}
	lengths := 0
	for line := range bytes.SplitSeq(head, []byte("\r\n")) {
		name, value, _ := bytes.Cut(line, []byte(":"))
		is := func(other string) bool { return len(name) == len(other) && bytes.EqualFold(name, []byte(other)) }
		switch value = bytes.Trim(value, " \t"); {
		case len(name) == 0 || bytes.ContainsAny(name, " \t") || bytes.ContainsAny(line, "\r\n"):
			return r, false
		case is("Content-Length"):
			if lengths++; string(value) != strconv.Itoa(len(body)) {
				return r, false
			}
		case is("Authorization") && r.authorization == nil:
			r.authorization = value
		case is(requestIDHeader) && r.id == nil:
			r.id = value
		case is(cursorHeader), is("Transfer-Encoding"), is("Expect"), is("Origin"), is("Sec-Fetch-Site"),
			is("Connection") && !bytes.EqualFold(value, []byte("keep-alive")):
			return r, false
		}
	}
	return r, lengths == 1
}

// refusalHead and refusalTail are errNoCPU, as net/http would write it.
var refusalHead, refusalTail = func() (string, string) {
	body := string(errNoCPU.appendJSON(nil)) + "\n"
	return "HTTP/1.1 429 Too Many Requests\r\nContent-Type: application/json\r\nRetry-After: 1\r\nX-Content-Type-Options: nosniff\r\n",
		"Content-Length: " + strconv.Itoa(len(body)) + "\r\n\r\n" + body
}()

// noteRegular lets a connection's later requests be refused at once. It reports whether this one has had its place in the intake.
func (s *Server) noteRegular(r *http.Request, account *account) (hasPlace bool) {
	c := connectionOf(r.Context())
	hasPlace, c.regular = c.regular.mayParse, regular{}
	if c.stream == nil && !account.revoked {
		c.regular = regular{server: s, authorization: r.Header.Get("Authorization"), account: account, listed: s.access.accounts.Load()}
	}
	return hasPlace
}

// refuseAtOnce reports whether it has answered the request that an idle connection has just read.
func (c *connection) refuseAtOnce(read []byte) bool {
	s, account := c.regular.server, c.regular.account
	if s == nil || s.pause.applies.Load() || s.connections.replies.closing.Load() || s.connections.Crowded() {
		return false
	}
	r, ok := readPlainRequest(read)
	if !ok || string(r.authorization) != c.regular.authorization || c.regular.listed != s.access.accounts.Load() {
		return false
	}
	if c.regular.mayParse = s.mayParse(account); c.regular.mayParse {
		return false
	}
	s.countRefusal(account, true)
	s.errors.Add(http.StatusTooManyRequests)
	s.pause.refusals.Add(1)
	reply := append(make([]byte, 0, 512), refusalHead...)
	if id := string(r.id); requestid.Valid(id) {
		reply = append(reply, requestIDHeader+": "+id+"\r\n"...)
	}
	_, _ = c.Write(append(reply, refusalTail...)) // a failure shows in the next read
	c.Answered()
	_ = c.SetReadDeadline(time.Now().Add(idleTimeout))
	return true
}
