package main

import (
	"bufio"
	"context"
	"net"
)

const (
	tcpBuffer   = 256 << 10
	lengthBytes = 4
)

func listen() net.Listener {
	return must(new(net.ListenConfig).Listen(context.Background(), "tcp", anyPort))
}

func tcpDial(address string) *bufio.Writer {
	return bufio.NewWriterSize(must(new(net.Dialer).DialContext(context.Background(), "tcp", address)), tcpBuffer)
}

func writeFrame(w *bufio.Writer, frame []byte) {
	must(w.Write(le.AppendUint32(w.AvailableBuffer(), uint32(len(frame)))))
	must(w.Write(frame))
}

// pump handles length-prefixed frames in the read buffer and passes them on.
// It flushes only when the next read could block, which coalesces writes.
func pump(l net.Listener, w *bufio.Writer, handle handler) {
	r := bufio.NewReaderSize(must(l.Accept()), tcpBuffer)
	peek := func(n int) []byte {
		if r.Buffered() < n {
			check(w.Flush())
		}
		return must(r.Peek(n))
	}
	for {
		b := peek(lengthBytes + int(le.Uint32(peek(lengthBytes))))
		if out := handle(b[lengthBytes:]); out != nil {
			writeFrame(w, out)
		}
		must(r.Discard(len(b)))
	}
}

func tcpServe(s stageSpec) string {
	l := listen()
	go pump(l, tcpDial(s.Next), s.handler())
	return l.Addr().String()
}

func tcpDrive(d *driver) {
	for replica := range replicas {
		l := listen()
		w := tcpDial(d.spawnReplica(replica, l.Addr().String()))
		d.start(replica, func(frame []byte) { writeFrame(w, frame) })
		go pump(l, w, d.turn)
	}
}
