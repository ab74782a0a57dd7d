package main

import "fmt"

// The libraries carry frames: a header, and then a token or an activation. The header is a
// stream's number, with freshBit set on the first position of a generation.
const (
	headerBytes = 4
	freshBit    = 1 << 31
)

// A handler takes a frame, which it may overwrite, and returns the frame to pass on or nil. The
// result stays valid until the same stream's next frame.
type handler func(frame []byte) []byte

// handler returns the stage's step, for one goroutine.
func (s stageSpec) handler() handler {
	chains, outputs := make([]chain, s.Streams), make([][]byte, s.Streams)
	return func(frame []byte) []byte {
		header, in := le.Uint32(frame), frame[headerBytes:]
		stream := header &^ freshBit
		c := &chains[stream]
		if header&freshBit != 0 {
			*c = chain{}
		}
		c.advance(in)
		switch s.Stage {
		case stages - 1:
			le.PutUint32(in, c.token(in))
			return frame[:headerBytes+tokenBytes]
		case 0:
			if outputs[stream] == nil {
				outputs[stream] = padding(headerBytes + s.Bytes)
			}
			frame = outputs[stream]
			le.PutUint32(frame, header)
		}
		copy(frame[headerBytes:], c[:])
		return frame
	}
}

// start hands send the first frame of each stream of a replica.
func (d *driver) start(replica int, send func(frame []byte)) {
	for stream := replica; stream < d.Streams; stream += d.Replicas {
		send(le.AppendUint32(le.AppendUint32(nil, uint32(stream)|freshBit), prompt(stream, 0)))
	}
}

// turn is the driver's handler: it takes a token, and sends it or the next prompt round again.
func (d *driver) turn(frame []byte) []byte {
	header := le.Uint32(frame) &^ freshBit
	stream := int(header)
	tokens, more := d.record(stream, le.Uint32(frame[headerBytes:]))
	if !more {
		return nil
	}
	if tokens%generationTokens == 0 {
		header |= freshBit
		le.PutUint32(frame[headerBytes:], prompt(stream, tokens/generationTokens))
	}
	le.PutUint32(frame, header)
	return frame
}

// hopName names a stage of a replica, for libraries that route by name. Stage `stages` is the driver.
func hopName(replica, stage int) string { return fmt.Sprintf("r%d.s%d", replica, stage) }
