package wire

import (
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/model"
)

// Drafted is a [Data] with the outputs of drafts, which follow the others in its payload. They are no part of the log,
// and need no credit. The last stage sends only those that it has found right.
type Drafted struct {
	Data
	// Tokens are the drafts, for the positions from the end of the Data on.
	Tokens []model.Token
}

func (*Drafted) kind() uint8 { return kindDrafted }
func (m *Drafted) fields(c *codec.Codec) {
	m.Data.fields(c)
	codec.List(c, &m.Tokens, (*codec.Codec).Uint32)
}

// Cut parts the payload into the outputs of the log and those of the drafts, each of some size.
func (m *Drafted) Cut(payload []byte, size int) (log, drafts []byte, err error) {
	if m.Count == 0 || len(m.Tokens) > model.MaxDrafts || len(payload) != (m.Count+len(m.Tokens))*size {
		return nil, nil, codec.ErrMalformed
	}
	return payload[:m.Count*size], payload[m.Count*size:], nil
}
