package wire

import "fernhollow.example/baton/internal/base/codec"

// Relayed goes from one gateway to another. Its payload is a message of package relay.
type Relayed struct{}

func (*Relayed) kind() uint8         { return kindRelayed }
func (*Relayed) fields(*codec.Codec) {}

// CutRelayed returns the payload of a message, if that is a [Relayed].
func CutRelayed(bytes []byte) (payload []byte, found bool) {
	if len(bytes) == 0 || bytes[0] != kindRelayed {
		return nil, false
	}
	return bytes[1:], true
}

// KeyFields writes or reads a key in such a payload.
func KeyFields(c *codec.Codec, k *Key) { keyFields(c, k) }
