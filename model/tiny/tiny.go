// Package tiny is a real decoder-only transformer, small enough for any CPU. Its weights come from
// a seed and not from training, so it writes nonsense, but it has what a real engine has: a
// key-value cache, sampling, an end-of-text token and a chat template. It has 8 layers of width 32,
// and up to 4,096 positions.
//
// Its output is the same to the bit however it is split into stages, however positions are batched,
// and on every architecture. math.go says what that takes.
package tiny

import (
	"fmt"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/internal/bytetext"
)

const (
	layers       = 8
	width        = 32
	heads        = 4
	headWidth    = width / heads
	hiddenWidth  = 4 * width
	maxPositions = 4096

	// Tokens 0 to 255 are bytes.
	endOfText  = 256
	vocabulary = 257

	floatBytes  = 4
	vectorBytes = width * floatBytes
	// entryBytes is one position's key and value in one layer.
	entryBytes = 2 * vectorBytes
)

// Model is the tiny transformer. It is a [model.Model] and a [model.Tokenizer].
type Model struct{ stages int }

// New returns the model, with its 8 layers spread over 1 to 8 stages.
func New(stages int) (*Model, error) {
	if stages < 1 || stages > layers {
		return nil, fmt.Errorf("stages is %d, want 1 to %d: the tiny model has %[2]d layers", stages, layers)
	}
	return &Model{stages: stages}, nil
}

// Spec implements [model.Model].
func (m *Model) Spec() model.Spec {
	mostLayers := (layers + m.stages - 1) / m.stages
	return model.Spec{
		Name:            "tiny",
		Settings:        fmt.Sprintf("seed=%d", weightSeed),
		Stages:          m.stages,
		ActivationBytes: vectorBytes,
		StateBytes:      mostLayers * entryBytes,
		MaxPositions:    maxPositions,
		Vocabulary:      vocabulary,
		EndOfText:       []model.Token{endOfText},

		StateIgnoresSampling: true,
	}
}

// Load implements [model.Model]. It makes only the weights that the stage needs.
func (m *Model) Load(stage int) (model.Engine, error) {
	if stage < 0 || stage >= m.stages {
		return nil, fmt.Errorf("stage is %d, want 0 to %d", stage, m.stages-1)
	}
	e := &engine{stateBytes: m.Spec().StateBytes}
	e.caches = blocks.NewPool(e.stateBytes)
	for i := stage * layers / m.stages; i < (stage+1)*layers/m.stages; i++ {
		e.layers = append(e.layers, newLayer(i))
	}
	if stage == 0 {
		e.embedding = newEmbedding()
	}
	if stage == m.stages-1 {
		e.head = newHead()
	}
	return e, nil
}

// Encode returns one token for each byte of the text.
func (*Model) Encode(text string) []model.Token { return bytetext.Encode(text) }

// EncodeChat encodes a "role: content" line for each message, then "assistant:".
func (*Model) EncodeChat(messages []model.Message) []model.Token {
	return bytetext.EncodeChat(messages)
}

// AppendText appends the token's byte. End-of-text has none.
func (*Model) AppendText(dst []byte, token model.Token) []byte {
	if token >= endOfText {
		return dst
	}
	return append(dst, byte(token))
}
