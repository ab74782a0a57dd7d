package link

import (
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/sys/clock"
)

// Protocol is the version of these frames, whatever messages they carry.
// Nodes of different versions refuse each other.
const Protocol = 5

// The first byte of a frame. A connection goes:
//
//	dialer                      listener
//	hello           ------>
//	                <------     welcome, or refusal
//	data, ack, ask  <----->     data, ack, ask
//	check           <----->     finding
//	court           <----->     court
//	bye             <----->     ack
const (
	frameHello   = 1  // greeting, kept the same in every version as far as its protocol field
	frameWelcome = 2  // greeting; either side repeats it when it gets a new name
	frameRefusal = 3  // one byte of Reason, then text; the same in every version
	frameData    = 4  // header, then messages, each a 4-byte length and that many bytes; with none, a probe
	frameAck     = 5  // header
	frameAsk     = 6  // header; the sender wants a fresh lease proof
	frameBye     = 7  // header, then one byte if the sender has retired; numbered like data, and the last
	frameFlight  = 8  // as frameData, to be acknowledged at once
	frameCheck   = 9  // check; not numbered, and so not sent again
	frameFinding = 10 // finding; likewise
	frameCourt   = 11 // a message for the Court; likewise
	frameBridge  = 12 // first on a connection, then an address to join it to; sent back alone once that is done
)

// Identity is a name under one epoch.
type Identity struct {
	Name  string
	Epoch directory.Epoch
}

// Peer is all that it takes to reach a holder and know it.
type Peer struct {
	Identity
	Instance uint64
	Address  string
}

// PeerOf returns the holder that a record describes.
func PeerOf(r directory.Record) Peer {
	return Peer{Identity: Identity{Name: r.Name, Epoch: r.Epoch}, Instance: r.Instance, Address: r.Address}
}

// Fields encodes or decodes the peer.
func (p *Peer) Fields(c *codec.Codec) {
	c.String(&p.Name)
	c.Uint64(&p.Epoch.Incarnation)
	c.Uint64(&p.Epoch.Number)
	c.Uint64(&p.Instance)
	c.String(&p.Address)
}

// greeting opens a connection, for a new session or one whose connection broke.
type greeting struct {
	kind     uint8
	protocol uint32
	session  uint64
	attempt  uint32 // rises with each dial, so that a late hello cannot displace a newer one
	resuming bool
	from, to Peer
	received uint64 // the last frame that the sender has
	sentAt   clock.Time
	juror    directory.Juror
	disowned uint64 // see disowned.go
}

func (g *greeting) fields(c *codec.Codec) {
	c.Byte(&g.kind)
	c.Uint32(&g.protocol)
	c.Uint64(&g.session)
	c.Uint32(&g.attempt)
	c.Bool(&g.resuming)
	g.from.Fields(c)
	g.to.Fields(c)
	c.Uint64(&g.received)
	c.Duration(&g.sentAt)
	c.Uint64(&g.juror.ID)
	c.String(&g.juror.Host)
	c.String(&g.juror.Zone)
}

// write and read add the field that few greetings have.
func (g *greeting) write(c *codec.Codec) {
	if g.fields(c); g.disowned != 0 {
		c.Uint64(&g.disowned)
	}
}

func (g *greeting) read(c *codec.Codec, frame []byte) {
	c.StartReading(frame)
	if g.fields(c); len(c.Rest()) > 0 {
		c.Uint64(&g.disowned)
	}
}

// check asks a witness to try for some time to reach a suspect.
type check struct {
	kind    uint8
	id      uint64
	wait    time.Duration
	suspect Peer
}

func (k *check) fields(c *codec.Codec) {
	c.Byte(&k.kind)
	c.Uint64(&k.id)
	c.Span(&k.wait)
	k.suspect.Fields(c)
}

// finding answers the check with its id.
type finding struct {
	kind    uint8
	id      uint64
	reached bool
}

func (f *finding) fields(c *codec.Codec) {
	c.Byte(&f.kind)
	c.Uint64(&f.id)
	c.Bool(&f.reached)
}

const headerBytes = 1 + 5*8

// header starts every frame after the greetings. It is written anew each time a frame is sent.
type header struct {
	kind     uint8
	sequence uint64     // this frame's number; for an ack or an ask, the last number sent
	received uint64     // the last frame that the sender has
	sentAt   clock.Time // the sender's clock: the nonce that its peer's promises count from
	echo     clock.Time // the receiver's last nonce, plus the time that the sender has had it
	proof    clock.Time // by the receiver's clock, the sender's lease lasts at least until then
}

func (h *header) fields(c *codec.Codec) {
	c.Byte(&h.kind)
	c.Uint64(&h.sequence)
	c.Uint64(&h.received)
	c.Duration(&h.sentAt)
	c.Duration(&h.echo)
	c.Duration(&h.proof)
}
