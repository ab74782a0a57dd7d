package socket

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
)

// recordBytes is the most plain text that one TLS record holds.
const recordBytes = 16 << 10

// startTLS puts TLS between the frames and the socket. side is tls.Client or tls.Server.
func (c *conn) startTLS(side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) error {
	c.tls = side(neverWaits{c.socket, &c.outbox}, config)
	if err := c.tls.HandshakeContext(context.Background()); err != nil { // the caller closes the socket on a timeout
		return fmt.Errorf("TLS handshake: %w", err)
	}
	return nil
}

// encrypt sends pieces in as few records as it can.
func (c *conn) encrypt(pieces [][]byte) error {
	buffer := getBuffer(recordBytes)
	defer putBuffer(buffer)
	record, filled := *buffer, 0
	for i, piece := range pieces {
		for more := true; more; more = len(piece) > 0 {
			n := copy(record[filled:], piece)
			piece, filled = piece[n:], filled+n
			if filled == len(record) || i == len(pieces)-1 {
				if _, err := c.tls.Write(record[:filled]); err != nil {
					return err
				}
				filled = 0
			}
		}
	}
	return nil
}

// neverWaits is a socket whose writes go through an outbox.
type neverWaits struct {
	net.Conn
	outbox *outbox
}

func (w neverWaits) Write(data []byte) (int, error) {
	if err := w.outbox.write([][]byte{data}); err != nil {
		return 0, err
	}
	return len(data), nil
}
