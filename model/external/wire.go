package external

import (
	"encoding/binary"

	"fernhollow.example/baton/model"
)

// This file has the protocol's constants. docs/engines.md describes it for those who write an engine.
//
// baton sends one request, and the engine sends one reply. Each is a frame: a byte for its kind,
// a u32 for the length of its body, and the body. Numbers are little-endian.
const (
	protocolVersion = 1
	headerBytes     = 5
	maxBodyBytes    = 1 << 30
)

// The kinds of request, each with its body and that of its reply.
const (
	askDescribe   = 'D' // JSON greeting; JSON description
	askVocabulary = 'V' // nothing; for each token, a u32 length and its bytes
	askEncode     = 'T' // UTF-8 text; u32 tokens
	askEncodeChat = 'M' // JSON list of chatMessage; u32 tokens
	askLoad       = 'L' // u32 stage; u32 most steps, u32 most positions
	askNewState   = 'N' // u64 state, u32 stage, f64 temperature, f64 top-p, u32 top-k, u64 seed; nothing
	askRun        = 'R' // u32 stage, u32 steps, (u64 state, u32 position, count, prompt length) each, inputs; outputs
	askExport     = 'E' // u64 state, u32 from, u32 count; state bytes
	askImport     = 'I' // u64 state, u32 count, state bytes; nothing
	askClose      = 'C' // u64 state; nothing
)

// The kinds of reply.
const (
	replyDone      = 'd'
	replyError     = 'e' // UTF-8 message
	replyStepError = 's' // outputs, u32 index of the step, UTF-8 message
	replyLost      = 'l' // UTF-8 message
)

// socketVariable tells an engine that baton started which descriptor is its socket.
const socketVariable = "BATON_ENGINE_FD"

var littleEndian = binary.LittleEndian

func appendInt(dst []byte, n int) []byte { return littleEndian.AppendUint32(dst, uint32(n)) }

type greeting struct {
	Protocol int `json:"protocol"`
	Stages   int `json:"stages"`
}

type description struct {
	Name                 string        `json:"name"`
	Settings             string        `json:"settings"`
	ActivationBytes      int           `json:"activation_bytes"`
	StateBytes           int           `json:"state_bytes"`
	MaxPositions         int           `json:"max_positions"`
	Vocabulary           int           `json:"vocabulary"`
	EndOfText            []model.Token `json:"end_of_text"`
	StateIgnoresSampling bool          `json:"state_ignores_sampling"`
	Inexact              bool          `json:"inexact"`
}

func (d description) spec(stages int) model.Spec {
	return model.Spec{
		Name: d.Name, Settings: d.Settings, Stages: stages,
		ActivationBytes: d.ActivationBytes, StateBytes: d.StateBytes, MaxPositions: d.MaxPositions,
		Vocabulary: d.Vocabulary, EndOfText: d.EndOfText,
		StateIgnoresSampling: d.StateIgnoresSampling, Inexact: d.Inexact,
	}
}

type chatMessage struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}
