package external

import (
	"encoding/binary"
	"encoding/json"
	"time"

	"fernhollow.example/baton/model"
)

// This file has the protocol's constants. docs/engine-protocol.md describes it for those who write an engine.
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
	askLoad       = 'L' // u32 stage; u32 most steps, u32 most positions, and perhaps u32 least slice, u32 capacity, u32 fork block, u32 overlaps
	askNewState   = 'N' // u64 state, u32 stage, f64 temperature, f64 top-p, u32 top-k, u64 seed, JSON fields if any; nothing
	askRun        = 'R' // u32 stage, u32 steps, (u64 state, u32 position, count, prompt length) each, inputs; outputs, notes
	askExport     = 'E' // u64 state, u32 from, u32 count; state bytes
	askImport     = 'I' // u64 state, u32 count, state bytes; nothing
	askClose      = 'C' // u64 state; nothing
)

// The kinds of request that only an engine with fields or a parser gets.
const (
	askCheckFields   = 'K' // JSON fields; nothing
	askEncodeRequest = 'Q' // JSON chatRequest; u32 tokens
	askOpenParser    = 'O' // u64 parser, u32 count, the prompt's tokens, JSON fields; a byte, which is 0 for plain text and else 1
	askParse         = 'P' // u64 parser, u32 tokens or none to flush; a record (token's index, kind, text) for each delta
	askCloseParser   = 'F' // u64 parser; nothing
)

// askFork is only for an engine that has a fork block. Its body is a u64 source and a u32 count, and then that of askNewState.
const askFork = 'B'

// askSide is only for an engine that overlaps. Both bodies are empty, and the reply comes with a socket: see side.go.
const askSide = 'A'

// askShared wraps a run, an export or an import whose payloads are in shared memory. Only an engine
// that has offered some gets it. Its body has, as u32, the size of the request's payload and the offset
// and size of the reply's. The wrapped request's kind and the rest of its body follow.
const askShared = 'S'

// The kinds of reply.
const (
	replyDone      = 'd'
	replyError     = 'e' // UTF-8 message
	replyStepError = 's' // outputs, notes, u32 index of the step, UTF-8 message
	replyLost      = 'l' // UTF-8 message
)

// socketVariable tells an engine that baton started which descriptor is its socket.
const socketVariable = "BATON_ENGINE_FD"

var littleEndian = binary.LittleEndian

func appendInt(dst []byte, n int) []byte { return littleEndian.AppendUint32(dst, uint32(n)) }

// cutRecord reads two u32, a u32 length and as many bytes.
func cutRecord(body []byte) (first, second int, data, rest []byte, ok bool) {
	const headBytes = 12
	if len(body) < headBytes || int(littleEndian.Uint32(body[8:])) > len(body)-headBytes {
		return 0, 0, nil, nil, false
	}
	end := headBytes + int(littleEndian.Uint32(body[8:]))
	return int(littleEndian.Uint32(body)), int(littleEndian.Uint32(body[4:])), body[headBytes:end], body[end:], true
}

type greeting struct {
	Protocol int `json:"protocol"`
	Stages   int `json:"stages"`
}

type description struct {
	Name                 string        `json:"name"`
	Settings             string        `json:"settings"`
	ActivationBytes      int           `json:"activation_bytes"`
	StateBytes           int           `json:"state_bytes"`
	NoExport             bool          `json:"no_export"`
	MaxPositions         int           `json:"max_positions"`
	Vocabulary           int           `json:"vocabulary"`
	EndOfText            []model.Token `json:"end_of_text"`
	StateIgnoresSampling bool          `json:"state_ignores_sampling"`
	Inexact              bool          `json:"inexact"`
	Fields               []string      `json:"fields"`
	StateFields          []string      `json:"state_fields"`
	// LongestCall is in seconds.
	LongestCall float64 `json:"longest_call"`
	// NeverSleeps says that some thread of the engine computes throughout every call.
	NeverSleeps bool `json:"never_sleeps"`
	// Notes says that outputs are followed by a u32 count, and a record (step, offset, note) for each note.
	Notes  bool `json:"notes"`
	Parses bool `json:"parses"`
	// TokenNames are of the tokens that have no text.
	TokenNames map[model.Token]string `json:"token_names"`
}

func (d description) interprets() bool { return len(d.Fields) > 0 || d.Parses }

func (d description) spec(stages int) model.Spec {
	return model.Spec{
		Name: d.Name, Settings: d.Settings, Stages: stages,
		ActivationBytes: d.ActivationBytes, StateBytes: d.StateBytes, NoExport: d.NoExport, MaxPositions: d.MaxPositions,
		Vocabulary: d.Vocabulary, EndOfText: d.EndOfText,
		StateIgnoresSampling: d.StateIgnoresSampling, Inexact: d.Inexact, Fields: d.Fields, StateFields: d.StateFields,
		LongestCall: time.Duration(d.LongestCall * float64(time.Second)),
	}
}

type chatMessage struct {
	Role       string     `json:"role"`
	Content    string     `json:"content"`
	Reasoning  string     `json:"reasoning_content,omitempty"`
	ToolCalls  []toolCall `json:"tool_calls,omitempty"`
	ToolCallID string     `json:"tool_call_id,omitempty"`
}

type toolCall struct {
	ID       string   `json:"id"`
	Type     string   `json:"type"`
	Function function `json:"function"`
}

type function struct {
	Name      string `json:"name"`
	Arguments string `json:"arguments"`
}

type chatRequest struct {
	Messages []chatMessage   `json:"messages"`
	Fields   json.RawMessage `json:"fields"`
}
