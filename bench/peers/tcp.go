package main

import (
	"bufio"
	"context"
	"io"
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
	l, w := listen(), tcpDial(s.Next)
	handle := s.pacedHandler(func(frame []byte) { writeFrame(w, frame) }, func() { check(w.Flush()) })
	if s.Delay > 0 {
		go pump(l, bufio.NewWriter(io.Discard), handle) // only the pacer writes
	} else {
		go pump(l, w, handle)
	}
	return l.Addr().String()
}

func tcpDrive(d *driver) {
	for replica := range d.Replicas {
		l := listen()
		w := tcpDial(d.spawnReplica(replica, l.Addr().String()))
		d.start(replica, func(frame []byte) { writeFrame(w, frame) })
		go pump(l, w, d.turn)
	}
}
