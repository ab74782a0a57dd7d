package external

import (
	"net"
	"os"
	"syscall"
)

// offer is a descriptor that came with a reply. It replaces the connection's shared memory.
type offer struct {
	made bool
	file *os.File // nil if the descriptor was lost on the way, which still ends the last offer
}

// offerReader reads a socket, and keeps the last offer that came with its bytes.
type offerReader struct {
	socket  *net.UnixConn
	control [64]byte
	last    offer
}

func (r *offerReader) Read(dst []byte) (int, error) {
	n, controlBytes, flags, _, err := r.socket.ReadMsgUnix(dst, r.control[:])
	if err != nil {
		return 0, err
	}
	if flags&syscall.MSG_CTRUNC != 0 { // as when this process has no descriptor free
		r.keep(nil)
	}
	messages, _ := syscall.ParseSocketControlMessage(r.control[:controlBytes]) // the kernel wrote them
	for i := range messages {
		descriptors, _ := syscall.ParseUnixRights(&messages[i]) // other kinds have none
		for _, descriptor := range descriptors {
			r.keep(os.NewFile(uintptr(descriptor), "shared memory"))
		}
	}
	return n, nil
}

func (r *offerReader) keep(file *os.File) {
	r.discard()
	r.last = offer{made: true, file: file}
}

func (r *offerReader) take() (last offer) {
	last, r.last = r.last, offer{}
	return last
}

func (r *offerReader) discard() {
	if file := r.take().file; file != nil {
		file.Close()
	}
}
