package relay

import (
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// A message is the payload of a wire.Relayed: one byte of kind, the stream's number, and then its fields.
//
//	front                                  back
//	find ------------------------------->   |      (only for a retry)
//	  <-------------------------- finding   |
//	ask -------------------------------->   |      (of one gateway in each other cell)
//	  <------------------------------ bid   |
//	run -------------------------------->   |      (of the best)
//	  <---------- accepted, or else ended   |
//	  <-- routed, reused, token, moved...   |
//	handOff or cancel ------------------>   |
//	  <---------------------------- ended   |
type message interface {
	kind() uint8
	fields(c *codec.Codec)
}

const (
	kindAsk = iota
	kindRun
	kindHandOff
	kindCancel
	kindBid
	kindAccepted
	kindRouted
	kindReused
	kindToken
	kindMoved
	kindPreempted
	kindEnded
	kindProgressed
	kindFind
	kindFinding
)

// find asks whether a cell has an earlier try of a completion.
type find struct{ tag wire.Tag }

type finding struct{ found []Sighting }

// Sighting is a holder's word of an earlier try. Length is how many positions it has, which is 0 if it only knows of one.
type Sighting struct {
	Stage, Length int
	Holder        uint32 // as in owner.Whereabouts
}

// ask describes a request. With no stream's number it is a heartbeat.
type ask struct {
	request wire.Key
	hints   []uint64 // of prefixes of its prompt, shortest first
}

// run has the back start a generation.
type run struct {
	request owner.Request
	// until is on the back's clock. After it the front may have gone elsewhere.
	until clock.Time
}

// handOff asks for an owner.ErrHandedOff, at a moment when a resume would find the state.
type handOff struct{}

type cancel struct{ ended }

// Bid is what a cell can do for a request.
type Bid struct {
	// Cached counts the hints up to the longest that the cell has. Common means that this draws no request.
	Cached int
	Common bool
	// Suspect means that the request is held to have harmed a stage of the cell.
	Suspect bool
	// Spare means that the cell has room for others' work.
	Spare bool

	// scope is the bidder's. A try that it then loses has no cursor yet, and its record may be late.
	scope roster.Scope
}

type accepted struct{}

type routed struct {
	where owner.Whereabouts
	route []link.Identity
}

type reused struct{ positions, found int }

type token struct {
	token model.Token
	note  string
}

// progressed tells of progress that brought no token.
type progressed struct {
	ago      time.Duration
	computed owner.Part
}

type moved owner.Move

type preempted owner.Preemption

type ended struct {
	outcome   outcome
	endOfText bool
}

func (*find) kind() uint8      { return kindFind }
func (*finding) kind() uint8   { return kindFinding }
func (*ask) kind() uint8       { return kindAsk }
func (*run) kind() uint8       { return kindRun }
func (*handOff) kind() uint8   { return kindHandOff }
func (*cancel) kind() uint8    { return kindCancel }
func (*Bid) kind() uint8       { return kindBid }
func (*accepted) kind() uint8  { return kindAccepted }
func (*routed) kind() uint8    { return kindRouted }
func (*reused) kind() uint8    { return kindReused }
func (*token) kind() uint8     { return kindToken }
func (*moved) kind() uint8     { return kindMoved }
func (*preempted) kind() uint8 { return kindPreempted }
func (*ended) kind() uint8     { return kindEnded }

func (*progressed) kind() uint8 { return kindProgressed }
func (m *progressed) fields(c *codec.Codec) {
	c.Span(&m.ago)
	c.Count(&m.computed.Found)
	c.Count(&m.computed.Count)
}

func (m *find) fields(c *codec.Codec) { wire.KeyFields(c, (*wire.Key)(&m.tag)) }

func (m *finding) fields(c *codec.Codec) {
	codec.List(c, &m.found, func(c *codec.Codec, s *Sighting) {
		c.Count(&s.Stage)
		c.Count(&s.Length)
		c.Uint32(&s.Holder)
	})
}

func (m *ask) fields(c *codec.Codec) {
	wire.KeyFields(c, &m.request)
	codec.List(c, &m.hints, (*codec.Codec).Uint64)
}

func (m *run) fields(c *codec.Codec) {
	m.request.Fields(c)
	c.Duration(&m.until)
}

func (*handOff) fields(*codec.Codec)  {}
func (*accepted) fields(*codec.Codec) {}

func (m *Bid) fields(c *codec.Codec) {
	c.Count(&m.Cached)
	c.Flags(&m.Common, &m.Suspect, &m.Spare)
	m.scope.Fields(c)
}

func (m *routed) fields(c *codec.Codec) {
	m.where.Fields(c)
	codec.List(c, &m.route, identityFields)
}

func (m *reused) fields(c *codec.Codec) {
	c.Count(&m.positions)
	c.Count(&m.found)
}

func (m *token) fields(c *codec.Codec) {
	c.Uint32(&m.token)
	c.String(&m.note)
}

func (m *moved) fields(c *codec.Codec) {
	c.Count(&m.Stage)
	identityFields(c, &m.From)
	identityFields(c, &m.To)
	c.String(&m.Reason)
	c.Count(&m.Position)
}

func (m *preempted) fields(c *codec.Codec) {
	c.Count(&m.Stage)
	identityFields(c, &m.By)
	c.Count(&m.Position)
}

func (m *ended) fields(c *codec.Codec) {
	m.outcome.fields(c)
	c.Bool(&m.endOfText)
}

func identityFields(c *codec.Codec, id *link.Identity) {
	c.String(&id.Name)
	c.Uint64(&id.Epoch.Incarnation)
	c.Uint64(&id.Epoch.Number)
}

// coder allocates nothing for a token that has no note.
type coder struct {
	codec    codec.Codec
	envelope wire.Coder
	bytes    []byte
	token    token
}

// send reports false if the message is too large for a link.
func (c *coder) send(s *link.Session, number uint64, m message) bool {
	c.codec.StartWriting(append(c.bytes[:0], m.kind()))
	c.codec.Uint64(&number)
	m.fields(&c.codec)
	if len(c.codec.Rest()) >= link.MaxMessage {
		return false
	}
	c.bytes = c.codec.Rest()
	c.envelope.SendWith(s, &wire.Relayed{}, c.bytes)
	return true
}

var makers = [...]func() message{
	kindAsk: func() message { return new(ask) }, kindRun: func() message { return new(run) },
	kindHandOff: func() message { return new(handOff) }, kindCancel: func() message { return new(cancel) },
	kindBid: func() message { return new(Bid) }, kindAccepted: func() message { return new(accepted) },
	kindRouted: func() message { return new(routed) }, kindReused: func() message { return new(reused) },
	kindMoved: func() message { return new(moved) }, kindPreempted: func() message { return new(preempted) },
	kindEnded: func() message { return new(ended) }, kindProgressed: func() message { return new(progressed) },
	kindFind: func() message { return new(find) }, kindFinding: func() message { return new(finding) },
}

// decode returns a message that is valid until the next call.
func (c *coder) decode(bytes []byte) (number uint64, m message, err error) {
	switch {
	case len(bytes) == 0 || int(bytes[0]) >= len(makers):
		return 0, nil, codec.ErrMalformed
	case bytes[0] == kindToken:
		m = &c.token
	default:
		m = makers[bytes[0]]()
	}
	c.codec.StartReading(bytes[1:])
	c.codec.Uint64(&number)
	m.fields(&c.codec)
	return number, m, c.codec.Err()
}
