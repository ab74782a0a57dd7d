package wire

import (
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/model"
)

// Replays stands for the first answer in the record of a stage that is checked on specimens.
const Replays = "replays"

// Specimen is the start of a request's input, which some holder has computed. Engines that must get
// no made-up input are compared on that. The zero value is none.
type Specimen struct {
	Sampling     model.Sampling
	PromptLength int
	Inputs       string // from position 0
}

// Exists reports whether there is one.
func (m *Specimen) Exists() bool { return m.Inputs != "" }

func (m *Specimen) fields(c *codec.Codec) {
	if c.String(&m.Inputs); !m.Exists() {
		return
	}
	c.Count(&m.PromptLength)
	c.Float(&m.Sampling.Temperature)
	c.Float(&m.Sampling.TopP)
	c.Count(&m.Sampling.TopK)
	c.Uint64(&m.Sampling.Seed)
	c.String((*string)(&m.Sampling.Fields))
}

// Precedent tells an owner the first answer of a holder that is checked on specimens. Other holders have
// theirs in the directory, where a user's prompt must not go.
type Precedent struct {
	Specimen Specimen
	Answer   uint64
}

func (*Precedent) kind() uint8 { return kindPrecedent }
func (m *Precedent) fields(c *codec.Codec) {
	m.Specimen.fields(c)
	c.Uint64(&m.Answer)
}
