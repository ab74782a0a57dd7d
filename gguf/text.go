package gguf

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"syscall"
	"unicode/utf8"

	"fernhollow.example/baton/gguf/internal/native"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/external"
)

// This file is the child process that has a gateway's tokenizer, templates and parsers. It speaks the
// part of docs/engine-protocol.md that a gateway uses, so that package external restarts it and finds
// the prompts that crash it.

// TextCommand is the first argument of that process. A program that uses [Flags] then calls [ServeText].
const TextCommand = "gguf-tokenizer"

func startText(ctx context.Context, s source, stages int) (*external.Model, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	words := append([]string{program, TextCommand, s.ChatTemplate}, s.Paths...)
	for i, word := range words {
		words[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
	}
	return external.Open(ctx, external.Config{Engine: "exec " + strings.Join(words, " "), Stages: stages})
}

// cleanTemplate undoes what an editor on Windows adds, which would otherwise be in every prompt.
func cleanTemplate(text []byte) ([]byte, error) {
	text = bytes.ReplaceAll(bytes.TrimPrefix(text, []byte("\ufeff")), []byte("\r\n"), []byte("\n"))
	if len(bytes.TrimSpace(text)) == 0 || !utf8.Valid(text) || bytes.IndexByte(text, 0) >= 0 {
		return nil, errors.New("the file is empty, or is not in UTF-8")
	}
	return text, nil
}

// ServeText answers the gateway that started this process, until it hangs up. args follow [TextCommand].
func ServeText(args []string) error {
	descriptor, err := strconv.Atoi(os.Getenv("BATON_ENGINE_FD"))
	if err != nil || len(args) < 2 {
		return errors.New("only a gateway starts this command")
	}
	from := source{ChatTemplate: args[0], Paths: args[1:]}
	opened, template, err := from.read()
	if err != nil {
		return err
	}
	file, err := identify(from.Paths[0])
	if err != nil {
		return err
	}
	s := &textServer{model: opened, identity: fmt.Sprintf("%s %x", file, sha256.Sum256(template)), parsers: map[uint64]*native.Parser{}}
	err = s.serve(os.NewFile(uintptr(descriptor), "gateway"))
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) {
		return nil
	}
	return err
}

type textServer struct {
	model *native.Model
	// identity lets a gateway refuse a new child that has read other files than the first.
	identity string
	parsers  map[uint64]*native.Parser
}

var littleEndian = binary.LittleEndian

func (s *textServer) serve(socket io.ReadWriter) error {
	in := bufio.NewReader(socket)
	for {
		var head [5]byte
		if _, err := io.ReadFull(in, head[:]); err != nil {
			return err
		}
		body := make([]byte, littleEndian.Uint32(head[1:]))
		if _, err := io.ReadFull(in, body); err != nil {
			return err
		}
		kind := byte('d')
		reply, err := s.answer(head[0], body)
		if err != nil {
			kind, reply = 'e', []byte(err.Error())
		}
		if _, err := socket.Write(appendSized([]byte{kind}, reply)); err != nil {
			return err
		}
	}
}

func appendSized(dst, data []byte) []byte {
	return append(littleEndian.AppendUint32(dst, uint32(len(data))), data...)
}

func (s *textServer) answer(kind byte, body []byte) (reply []byte, err error) {
	switch kind {
	case 'D':
		return s.describe()
	case 'V':
		for token := range model.Token(s.model.Vocabulary) {
			reply = appendSized(reply, s.model.Piece(token, false))
		}
		return reply, nil
	case 'T':
		return tokenBytes(s.model.Encode(string(body)))
	case 'M':
		return s.encodeChat(body, "")
	case 'Q':
		var chat struct{ Messages, Fields json.RawMessage }
		if err := json.Unmarshal(body, &chat); err != nil {
			return nil, err
		}
		return s.encodeChat(chat.Messages, model.Fields(chat.Fields))
	case 'K':
		return nil, s.checkFields(model.Fields(body))
	case 'O':
		promptEnd := 12 + model.TokenBytes*littleEndian.Uint32(body[8:])
		return s.openParser(littleEndian.Uint64(body), model.Fields(body[promptEnd:]))
	case 'P':
		return s.parse(littleEndian.Uint64(body), body[8:])
	case 'F':
		if id := littleEndian.Uint64(body); s.parsers[id] != nil {
			s.parsers[id].Close()
			delete(s.parsers, id)
		}
		return nil, nil
	}
	return nil, fmt.Errorf("a tokenizer's process takes no request %q", kind)
}

func (s *textServer) describe() ([]byte, error) {
	names := map[model.Token]string{}
	for token := range model.Token(s.model.Vocabulary) {
		if len(s.model.Piece(token, false)) == 0 {
			names[token] = string(s.model.Piece(token, true))
		}
	}
	return json.Marshal(map[string]any{
		"name": "tokenizer", "settings": s.identity, "activation_bytes": 1, "max_positions": s.model.Positions, "vocabulary": s.model.Vocabulary,
		"end_of_text": s.model.EndOfText, "fields": fieldsOf(&s.model.Shape), "parses": true, "token_names": names,
	})
}

func tokenBytes(tokens []model.Token, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return binary.Append(nil, littleEndian, tokens)
}

func (s *textServer) encodeChat(messages json.RawMessage, fields model.Fields) ([]byte, error) {
	r, err := readFields(fields, &s.model.Shape)
	if err != nil {
		return nil, err
	}
	return tokenBytes(s.model.EncodeChat(messages, &r.options))
}

// checkFields builds the request's grammar here first, so that none which crashes llama.cpp reaches a stage.
func (s *textServer) checkFields(fields model.Fields) error {
	r, err := readFields(fields, &s.model.Shape)
	if err != nil {
		return err
	}
	switch err := s.model.Check(&r.options); {
	case err == nil:
		return nil
	case r.options.Schema != nil:
		return fmt.Errorf("response_format: %w", err)
	default:
		return fmt.Errorf("tools: %w", err)
	}
}

func (s *textServer) openParser(id uint64, fields model.Fields) ([]byte, error) {
	r, err := readFields(fields, &s.model.Shape)
	if err != nil {
		return nil, err
	}
	parser, err := s.model.NewParser(&r.options)
	if parser == nil {
		return []byte{0}, err
	}
	s.parsers[id] = parser
	return []byte{1}, nil
}

func (s *textServer) parse(id uint64, body []byte) (reply []byte, err error) {
	parser, tokens := s.parsers[id], make([]model.Token, len(body)/model.TokenBytes)
	if _, err := binary.Decode(body, littleEndian, tokens); err != nil || parser == nil {
		return nil, errors.New("there is no such parser")
	}
	deltas := make([][]model.Delta, 1)
	if len(tokens) == 0 {
		deltas[0], err = parser.Flush()
	} else {
		deltas, err = parser.Parse(tokens)
	}
	for i, ofToken := range deltas {
		for _, delta := range ofToken {
			reply = appendSized(littleEndian.AppendUint32(littleEndian.AppendUint32(reply, uint32(i)), uint32(delta.Kind)), []byte(delta.Text))
		}
	}
	return reply, err
}
