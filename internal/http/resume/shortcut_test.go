package resume

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"slices"
	"testing"

	"fernhollow.example/baton/internal/http/chunk"
	"fernhollow.example/baton/model"
)

// pieces is a shared connection, which offers each piece to the shortcut while the stream's reader waits.
type pieces struct {
	stream *Stream
	left   [][]byte
	got    []string
	taken  int
}

func (p *pieces) Read(into []byte) (int, error) {
	for len(p.left) > 0 {
		piece := p.left[0]
		p.left = p.left[1:]
		p.stream.conn.countSilence()
		if n := copy(into, p.stream.intercept(piece)); n > 0 {
			return n, nil
		}
		if p.stream.conn.countSilence(); len(piece) > 0 && p.stream.conn.quiet > 0 {
			p.got = append(p.got, "a token that the watch took for silence")
		}
	}
	return 0, io.EOF
}

func (p *pieces) Begin() bool  { return true }
func (p *pieces) End()         {}
func (p *pieces) Take(e Event) { p.taken++; p.note(e) }
func (p *pieces) note(e Event) { p.got = append(p.got, fmt.Sprintf("%s %s", e.Cursor, e.Data)) }

func TestTheShortcutKeepsEventsInOrderHoweverTheyAreSplit(t *testing.T) {
	t.Parallel()
	data := func(id int) string { return fmt.Sprintf(`{"a":0,"token_ids":[%d]}`, id) }
	token := func(id int) string { return fmt.Sprintf("id: c%d\ndata: %s\n\n", id, data(id)) }
	var wire []byte
	var ends []int
	for _, events := range []string{
		"data: {}\n\n", token(1), token(2) + token(3), ": keep-alive\n", token(4) + "id: c5\n", "data: " + data(5) + "\n\n",
		`data: {"a":"`, `id: "}` + "\ndata: " + data(6) + "\n\n", "id: stale\n", token(7), "data: " + data(8) + "\n\n",
		token(9) + "data: {}\n\ndata: [DONE]\n\n",
	} {
		wire = append(wire, chunk.Wrap([]byte(events))...)
		ends = append(ends, len(wire))
	}
	want := []string{" {}"}
	for id := 1; id <= 7; id++ {
		want = append(want, fmt.Sprintf("c%d %s", id, data(id)))
	}
	want = slices.Concat(want[:6], []string{` {"a":"id: "}`, " " + data(6), want[7], " " + data(8), "c9 " + data(9), " {}"})
	for cut := range wire {
		w := &watch{}
		s := &Stream{pool: &Pool{users: 2}, watch: w, counts: &Counts{}}
		p, from := &pieces{stream: s}, 0
		for _, end := range slices.Sorted(slices.Values(append(slices.Clip(ends), cut))) {
			p.left, from = append(p.left, wire[from:end]), end
		}
		s.conn = w.newConnection(t.Context(), &gateway{connections: map[*connection]struct{}{}})
		s.conn.reply = &http.Response{Body: io.NopCloser(httputil.NewChunkedReader(p))}
		s.events, s.Shortcut = newEventReader(s.conn, &s.prompt), p
		event, err := s.Next()
		for ; err == nil; event, err = s.Next() {
			p.note(event)
		}
		if !errors.Is(err, io.EOF) || !slices.Equal(p.got, want) || p.taken < 2 {
			t.Fatalf("cut at %d: got %q, %d of them by the shortcut, and %v", cut, p.got, p.taken, err)
		}
		if !slices.Equal(s.Seen(), []model.Token{1, 2, 3, 4, 5, 6, 7, 8, 9}) || string(s.cursor) != "c9" {
			t.Fatalf("cut at %d: a resume would have %v and %s", cut, s.Seen(), s.cursor)
		}
	}
}
