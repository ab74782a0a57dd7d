package socket

// The handshake. The listener proves itself first, so a dialler can send frames after one round trip.
//
//	dialler  -> greeting
//	listener -> greeting, introduction, proof("listener")    even on a mismatch, so that both can name it
//	dialler  -> purpose (1 byte), proof("dialler" + purpose)
//	listener -> acknowledgement (1 byte)       only for purposeWatch
//
// A greeting is "baton", a version (1 byte), a mode (1), a nonce (16) and a local socket's id (16).
// Its layout is the same in every version, so that any two can name their difference.
// An introduction is the connection's segment size (2), a length (2) and the listener's address.
// A proof is the HMAC-SHA256 of its label, both greetings and the introduction. With no key, its
// secret is empty. A connection runs on the listener's key, which may be either of the dialler's two.
// So if the keys do not fit, the dialler is the first to know, and both ends can name the cause.
//
// The dialler gives its proof only to the listener whose address it dialled. So whoever takes a dead
// node's port gains nothing by passing the handshake on to a live one.

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"

	"fernhollow.example/baton/key"
	"fernhollow.example/baton/transport"
)

const (
	magic           = "baton"
	version         = 2
	acknowledgement = 0x06
	// ringsMark starts a nonce, since a greeting has no other room that earlier releases ignore.
	ringsMark = "ring"
)

// purpose is what a connection is for.
type purpose byte

const (
	purposeNone  purpose = iota // the dialler hangs up
	purposeData                 // frames
	purposeWatch                // silence, until the listener is closed
)

// mode is how a process protects its links.
type mode byte

const (
	modeOpen mode = iota
	modeKey
	modeTLS
)

func (m mode) String() string {
	switch m {
	case modeOpen:
		return "no cluster key"
	case modeKey:
		return "a cluster key without TLS"
	case modeTLS:
		return "a cluster key with TLS"
	}
	return "an unknown kind of security"
}

var (
	errForeign  = errors.New("the peer does not speak baton's link protocol")
	errWrongKey = transport.MismatchError("the peer has a different cluster key: " + key.Advice)
)

type greeting struct {
	version byte
	mode    mode
	nonce   [16]byte
	local   localID
}

func (t *Transport) greeting(local localID) greeting {
	g := greeting{version: version, local: local}
	_, _ = rand.Read(g.nonce[copy(g.nonce[:], ringsMark):]) // documented never to fail
	switch {
	case t.tls != nil:
		g.mode = modeTLS
	case t.secret != nil:
		g.mode = modeKey
	}
	return g
}

// readsRings is false for the releases that would take a note for a frame that is too large.
func (g greeting) readsRings() bool { return string(g.nonce[:len(ringsMark)]) == ringsMark }

func (g greeting) encode() []byte {
	return slices.Concat([]byte(magic), []byte{g.version, byte(g.mode)}, g.nonce[:], g.local[:])
}

// readGreeting gives up at the first byte that cannot start a greeting.
func readGreeting(r io.Reader) (greeting, error) {
	var g greeting
	buffer := g.encode()
	for have := 0; have < len(buffer); {
		n, err := r.Read(buffer[have:])
		have += n
		if known := min(have, len(magic)); string(buffer[:known]) != magic[:known] {
			return g, errForeign
		}
		if err != nil {
			return g, fmt.Errorf("read the peer's greeting: %w", err)
		}
	}
	rest := buffer[len(magic):]
	g.version, g.mode, rest = rest[0], mode(rest[1]), rest[2:]
	copy(g.local[:], rest[copy(g.nonce[:], rest):])
	return g, nil
}

// check reports why the process that sent g cannot work with a peer.
func (g greeting) check(peer greeting) error {
	switch {
	case peer.version != g.version:
		return transport.MismatchError(fmt.Sprintf("the peer is another release of baton: it speaks version %d of the link protocol, and this process version %d", peer.version, g.version))
	case peer.mode != g.mode:
		return transport.MismatchError(fmt.Sprintf("the peer has %v, and this process has %v", peer.mode, g.mode))
	}
	return nil
}

// introduction is what a listener says of itself and of a connection.
type introduction struct {
	segmentSize int    // see exit.go
	address     string // the advertised one, or else the connection's own end
}

// maxAddressBytes is more than any host name and port take.
const maxAddressBytes = 512

func (i introduction) encode() []byte {
	encoded := binary.BigEndian.AppendUint16(nil, uint16(i.segmentSize))
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(i.address)))
	return append(encoded, i.address...)
}

func readIntroduction(r io.Reader) (introduction, error) {
	var head struct{ SegmentSize, AddressBytes uint16 }
	if err := binary.Read(r, binary.BigEndian, &head); err != nil {
		return introduction{}, err
	}
	if head.AddressBytes > maxAddressBytes {
		return introduction{}, errForeign
	}
	address := make([]byte, head.AddressBytes)
	_, err := io.ReadFull(r, address)
	return introduction{segmentSize: int(head.SegmentSize), address: string(address)}, err
}

// call is one connection's handshake, as either end sees it.
type call struct {
	credentials
	socket        net.Conn
	hello, answer greeting // the dialler's and the listener's
	introduction  introduction
}

func (c *call) proof(label string) []byte {
	mac := hmac.New(sha256.New, c.secret)
	mac.Write(slices.Concat([]byte(label), c.hello.encode(), c.answer.encode(), c.introduction.encode()))
	return mac.Sum(nil)
}

func (c *call) listenerProof() []byte         { return c.proof("listener") }
func (c *call) diallerProof(p purpose) []byte { return c.proof("dialler" + string(rune(p))) }

// greet is the dialler's first half: it leaves the listener proven, and the call with its credentials.
func (c *call) greet(accepted []credentials) (err error) {
	if _, err := c.socket.Write(c.hello.encode()); err != nil {
		return err
	}
	if c.answer, err = readGreeting(c.socket); err != nil {
		return err
	}
	if err := c.hello.check(c.answer); err != nil {
		return err
	}
	if c.introduction, err = readIntroduction(c.socket); err != nil {
		return fmt.Errorf("read the peer's introduction: %w", err)
	}
	proof := make([]byte, sha256.Size)
	if _, err := io.ReadFull(c.socket, proof); err != nil {
		return fmt.Errorf("read the peer's proof: %w", err)
	}
	for _, candidate := range accepted {
		c.credentials = candidate
		if hmac.Equal(proof, c.listenerProof()) {
			return nil
		}
	}
	// A proof of nothing, which puts the cause in the listener's log.
	_, _ = c.socket.Write(make([]byte, 1+sha256.Size))
	return errWrongKey
}

// checkAddress reports whether a proven listener is the one that was dialled. With no key, anyone
// could say so, and nothing is checked.
func (c *call) checkAddress(dialled string) error {
	if own := c.introduction.address; c.secret != nil && own != dialled && own != c.socket.RemoteAddr().String() {
		return transport.MismatchError(fmt.Sprintf("another node answers at its address: the one that advertises %q", own))
	}
	return nil
}

// hangUp ends a call that is not needed, in a way that keeps the listener's log quiet.
func (c *call) hangUp() {
	_ = c.state(purposeNone)
	_ = c.socket.Close()
}

// state is the dialler's second half.
func (c *call) state(p purpose) error {
	_, err := c.socket.Write(append([]byte{byte(p)}, c.diallerProof(p)...))
	return err
}

// beginWatch is the dialler's second half on a side connection.
func (c *call) beginWatch() error {
	if err := c.state(purposeWatch); err != nil {
		return err
	}
	reply := make([]byte, 1)
	if _, err := io.ReadFull(c.socket, reply); err != nil {
		return fmt.Errorf("read the acknowledgement: %w", err)
	}
	if reply[0] != acknowledgement {
		return errForeign
	}
	return nil
}

// respond is the listener's side, up to the point where the dialler is proven.
func (c *call) respond() (p purpose, err error) {
	if c.hello, err = readGreeting(c.socket); err != nil {
		return p, err
	}
	if _, err := c.socket.Write(slices.Concat(c.answer.encode(), c.introduction.encode(), c.listenerProof())); err != nil {
		return p, err
	}
	if err := c.answer.check(c.hello); err != nil {
		return p, err
	}
	reply := make([]byte, 1+sha256.Size)
	if _, err := io.ReadFull(c.socket, reply); err != nil {
		return p, fmt.Errorf("read the peer's proof: %w", err)
	}
	switch p = purpose(reply[0]); {
	case !hmac.Equal(reply[1:], c.diallerProof(p)):
		return p, errWrongKey
	case p > purposeWatch:
		return p, errForeign
	}
	return p, nil
}
