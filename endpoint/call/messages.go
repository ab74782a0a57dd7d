package call

import "fernhollow.example/baton/internal/base/codec"

// version is that of these messages and of the handover. A link goes:
//
//	client               server
//	         <------     welcome
//	request  ------>
//	         <------     reply, in any order
//	receipt  ------>     for each of its own links that the welcome lists
//
// Each message is its fields, and then its body.
const version = 1

type message interface{ fields(*codec.Codec) }

func encode(m message, body []byte) []byte {
	var c codec.Codec
	c.StartWriting(make([]byte, 0, 64+len(body)))
	m.fields(&c)
	return append(c.Rest(), body...)
}

func decode(data []byte, m message) (body []byte, err error) {
	var c codec.Codec
	c.StartReading(data)
	m.fields(&c)
	return c.Rest(), c.Err()
}

// welcome gives a link the id by which the server and its successors know it.
type welcome struct {
	version uint8
	link    uint64
	// owed lists the links to earlier holders whose replies are kept for this endpoint. It may be absent.
	owed []uint64
}

func (w *welcome) fields(c *codec.Codec) {
	c.Byte(&w.version)
	c.Uint64(&w.link)
	if len(c.Rest()) > 0 {
		codec.List(c, &w.owed, (*codec.Codec).Uint64)
	}
}

// position is a place in the order of one link's requests, from 1.
type position struct{ Link, Number uint64 }

type request struct {
	number uint64
	id     string
	// earlier is where the client has sent this call before, and got no reply.
	earlier []position
}

// receipt says that no call which was sent on a link still waits. It is a request with no id.
func receipt(link uint64) *request { return &request{earlier: []position{{Link: link}}} }

func (r *request) isReceipt() bool { return r.id == "" && len(r.earlier) == 1 }

func (r *request) fields(c *codec.Codec) {
	c.Uint64(&r.number)
	c.String(&r.id)
	codec.List(c, &r.earlier, func(c *codec.Codec, p *position) {
		c.Uint64(&p.Link)
		c.Uint64(&p.Number)
	})
}

// How a call ended.
const (
	answered = iota // the body is the service's reply
	failed          // the body is the text of the service's error
	unknown
	reusedID
)

type reply struct {
	number uint64 // the request's
	ending uint8
}

func (r *reply) fields(c *codec.Codec) {
	c.Uint64(&r.number)
	c.Byte(&r.ending)
}

// outcome is what a reply says.
type outcome struct {
	Ending uint8
	Body   []byte
}

func (o outcome) result() ([]byte, error) {
	switch o.Ending {
	case answered:
		return o.Body, nil
	case failed:
		return nil, ServiceError(o.Body)
	case reusedID:
		return nil, ErrReusedID
	default:
		return nil, ErrUnknown
	}
}
