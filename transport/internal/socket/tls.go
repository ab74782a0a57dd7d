package socket

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
)

// recordBytes is the most plain text that one TLS record holds.
const recordBytes = 16 << 10

// startTLS puts TLS between the frames and the socket. side is tls.Client or tls.Server.
func (c *conn) startTLS(side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) error {
	c.records = newRecords(c)
	c.tls = side(c.records, config)
	if err := c.tls.HandshakeContext(context.Background()); err != nil { // the caller closes the socket on a timeout
		return fmt.Errorf("TLS handshake: %w", err)
	}
	return nil
}

// encrypt sends pieces in as few records and writes as it can.
func (c *conn) encrypt(pieces [][]byte) error {
	size := 0
	for _, piece := range pieces {
		size += len(piece)
	}
	if size <= recordBytes {
		return c.seal(pieces, size)
	}
	c.records.gather()
	return errors.Join(c.seal(pieces, size), c.records.flush())
}

// seal makes records of pieces that have some bytes in all.
func (c *conn) seal(pieces [][]byte, left int) error {
	buffer := getBuffer(recordBytes)
	defer putBuffer(buffer)
	joined := (*buffer)[:0]
	for _, piece := range pieces {
		for len(piece) > 0 {
			record := piece[:min(len(piece), recordBytes-len(joined))]
			piece, left = piece[len(record):], left-len(record)
			if len(record) < recordBytes {
				joined = append(joined, record...)
				record = joined
			}
			if len(record) < recordBytes && left > 0 {
				continue
			}
			if _, err := c.tls.Write(record); err != nil {
				return err
			}
			joined = joined[:0]
		}
	}
	return nil
}
