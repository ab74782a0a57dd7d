package external

// payload is the opaque part of a request or a reply, in pieces: inputs, outputs or state.
// It ends a request's body and begins a reply's, unless it goes through shared memory.
type payload struct {
	pieces int
	piece  func(i int) []byte
}

func payloadOf(data []byte) payload { return payload{1, func(int) []byte { return data }} }

func (p payload) size() (bytes int) {
	for i := range p.pieces {
		bytes += len(p.piece(i))
	}
	return bytes
}

func (p payload) appendTo(dst []byte) []byte {
	for i := range p.pieces {
		dst = append(dst, p.piece(i)...)
	}
	return dst
}

// fillFrom returns the rest of src.
func (p payload) fillFrom(src []byte) []byte {
	for i := range p.pieces {
		src = src[copy(p.piece(i), src):]
	}
	return src
}
