// Package native calls llama.cpp, through the C++ in src. `make gguf` builds both.
package native

/*
#cgo LDFLAGS: -L${SRCDIR}/../../../bin/.gguf/native/lib
#cgo LDFLAGS: -lbaton-native -lllama-common -lllama-common-base -lllama -lggml -lggml-cpu -lggml-base -lstdc++ -lm
#include <stdlib.h>
#include "native.h"
*/
import "C"

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"strings"
	"unsafe"

	"fernhollow.example/baton/model"
)

// Model is a GGUF model. It is safe for concurrent use.
type Model struct {
	c *C.bg_model
	Shape
}

// Shape is what a model's header says.
type Shape struct {
	Architecture                 string
	Width, Vocabulary, Positions int
	Layers                       []Layer
	// HeadCost is the bytes of weights that turn the last layer's output into logits.
	HeadCost                 int64
	EndOfText                []model.Token
	HasTokenizer, TakesTools bool
	// ChatError says why the model takes no chats, if it does not.
	ChatError string
}

// Layer is one layer of a model.
type Layer struct {
	// Cost is the bytes of weights that one position uses.
	Cost       int64
	StateBytes int
}

// ActivationBytes is the size of a token and its residual stream.
func (s *Shape) ActivationBytes() int { return model.TokenBytes + 4*s.Width }

// StateBytes is the size of a token and its keys and values, in the layers from first up to end.
func (s *Shape) StateBytes(first, end int) int {
	size := model.TokenBytes
	for _, layer := range s.Layers[first:end] {
		size += layer.StateBytes
	}
	return size
}

// Options are a request's settings, already checked. A zero value is off.
type Options struct {
	Temperature, TopP, MinP, RepetitionPenalty, FrequencyPenalty, PresencePenalty float64 `json:",omitzero"`

	TopK   int                     `json:",omitzero"`
	Seed   uint64                  `json:",omitzero"`
	Biases map[model.Token]float64 `json:",omitempty"`
	Schema json.RawMessage         `json:",omitempty"`

	// Tools are in OpenAI's shape, and ToolChoice is "auto", "required" or "none".
	Tools         []json.RawMessage `json:",omitempty"`
	ToolChoice    string            `json:",omitzero"`
	ParallelCalls bool              `json:",omitzero"`

	// Variables are for the chat template.
	Variables  map[string]json.RawMessage `json:",omitempty"`
	NoThinking bool                       `json:",omitzero"`
}

// text is the JSON that the C++ reads. It is no JSON if that fails, which the C++ then reports.
func (o *Options) text() *C.char {
	text, _ := json.Marshal(o)
	return cText(string(text))
}

// cText returns a C string in Go's memory.
func cText(s string) *C.char { return (*C.char)(unsafe.Pointer(&append([]byte(s), 0)[0])) }

func take(result C.bg_result) ([]byte, error) {
	if result.data == nil && !result.failed {
		return nil, nil
	}
	defer C.free(unsafe.Pointer(result.data))
	data := C.GoBytes(unsafe.Pointer(result.data), C.int(result.size))
	if result.failed {
		return nil, errors.New(strings.ToValidUTF8(string(data), "?"))
	}
	return data, nil
}

func check(result C.bg_result) error {
	_, err := take(result)
	return err
}

func takeNumbers[T model.Token | float32](result C.bg_result) ([]T, error) {
	data, err := take(result)
	if err != nil {
		return nil, err
	}
	numbers := make([]T, len(data)/4)
	_, err = binary.Decode(data, binary.LittleEndian, numbers)
	return numbers, err
}

// Open reads the header of a model, which may be split over several files. An empty chatTemplate means its own.
func Open(paths []string, chatTemplate string) (*Model, error) {
	var opened *C.bg_model
	list := strings.Join(paths, "\x00")
	if err := check(C.bg_open(cText(list), C.size_t(len(list)+1), cText(chatTemplate), &opened)); err != nil { //nolint:gocritic // it sees the code that cgo writes
		return nil, err
	}
	m := &Model{c: opened}
	description, err := take(C.bg_describe(m.c))
	if err == nil {
		err = json.Unmarshal(description, &m.Shape)
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Close frees the model, whose stages and parsers must be closed.
func (m *Model) Close() { C.bg_close(m.c) }

// Piece returns a token's bytes. A control token has none, unless special is set.
func (m *Model) Piece(token model.Token, special bool) []byte {
	piece, _ := take(C.bg_piece(m.c, C.uint32_t(token), C.bool(special))) // a token that it cannot spell has no text
	return piece
}

// Encode returns the tokens of a text, in which special tokens count as such.
func (m *Model) Encode(text string) ([]model.Token, error) {
	return takeNumbers[model.Token](C.bg_encode(m.c, cText(text), C.size_t(len(text))))
}

// EncodeChat returns the tokens of messages in OpenAI's shape.
func (m *Model) EncodeChat(messages json.RawMessage, options *Options) ([]model.Token, error) {
	return takeNumbers[model.Token](C.bg_encode_chat(m.c, options.text(), cText(string(messages))))
}

// Check builds all that a stage would for these options.
func (m *Model) Check(options *Options) error { return check(C.bg_check(m.c, options.text())) }

// Reference returns the logits that llama.cpp alone gives after some tokens.
func (m *Model) Reference(tokens []model.Token) ([]float32, error) {
	return takeNumbers[float32](C.bg_reference(m.c, (*C.uint32_t)(&tokens[0]), C.int(len(tokens))))
}

// Parser is a [model.Parser].
type Parser struct{ c *C.bg_parser }

// NewParser returns nil if replies with these options are plain text.
func (m *Model) NewParser(options *Options) (*Parser, error) {
	var made *C.bg_parser
	if err := check(C.bg_new_parser(m.c, options.text(), &made)); err != nil || made == nil { //nolint:gocritic // it sees the code that cgo writes
		return nil, err
	}
	return &Parser{made}, nil
}

// Parse implements [model.Parser].
func (p *Parser) Parse(tokens []model.Token) (deltas [][]model.Delta, err error) {
	deltas = make([][]model.Delta, len(tokens))
	for i, token := range tokens {
		if deltas[i], err = p.parse(int64(token)); err != nil {
			return nil, err
		}
	}
	return deltas, nil
}

// Flush implements [model.Parser].
func (p *Parser) Flush() ([]model.Delta, error) { return p.parse(-1) }

func (p *Parser) parse(token int64) ([]model.Delta, error) {
	data, err := take(C.bg_parse(p.c, C.int64_t(token)))
	var deltas []model.Delta
	for len(data) > 0 {
		end := 8 + binary.LittleEndian.Uint32(data[4:])
		deltas = append(deltas, model.Delta{Kind: model.DeltaKind(data[0]), Text: string(data[8:end])})
		data = data[end:]
	}
	return deltas, err
}

// Close implements [model.Parser].
func (p *Parser) Close() { C.bg_free_parser(p.c) }
