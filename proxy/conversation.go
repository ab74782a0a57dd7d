package proxy

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// conversationOf returns a hash that is the same for every turn of a conversation. It covers who
// asks and how the conversation began.
func conversationOf(header http.Header, members map[string]json.RawMessage, ofPrompt func(asker uint64, prompt []byte) uint32) uint64 {
	hash := sha256.New()
	sum := func() uint64 { return binary.BigEndian.Uint64(hash.Sum(nil)) }
	fmt.Fprintf(hash, "%q", header.Get("Authorization"))
	for _, name := range []string{"model", "user", "safety_identifier", "prompt_cache_key", "cache_salt"} {
		fmt.Fprintf(hash, " %s", members[name])
	}
	if messages, isChat := members["messages"]; isChat {
		writeOpening(hash, messages)
	} else {
		fmt.Fprint(hash, ofPrompt(sum(), members["prompt"]))
	}
	return sum()
}

// writeOpening writes the text of the first message from the user. What comes before it is shared
// by many conversations, and may change between turns, as when it tells the time.
func writeOpening(w io.Writer, messages []byte) {
	decoder := newDecoder(messages)
	_, err := decoder.ReadToken()
	for err == nil {
		var message struct {
			Role    string         `json:"role"`
			Content jsontext.Value `json:"content"`
		}
		err = jsonv2.UnmarshalDecode(decoder, &message)
		if err == nil && message.Role == "user" {
			writeText(w, newDecoder(message.Content))
			return
		}
	}
	_, _ = w.Write(messages) // no user speaks, so it counts as a conversation of its own
}

func newDecoder(text []byte) *jsontext.Decoder {
	return jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

// writeText writes a message's content alike whether it is a string or a list of parts. It goes
// token by token, since a tree of the content could take sixty times its size.
func writeText(w io.Writer, content *jsontext.Decoder) {
	for {
		kind, read := content.StackIndex(content.StackDepth())
		token, err := content.ReadToken()
		switch isName := kind == '{' && read%2 == 0; {
		case err != nil:
			return
		case token.Kind() != '"':
		case !isName:
			_, _ = io.WriteString(w, token.String()) // a hash cannot fail
		case token.String() != "text":
			_ = content.SkipValue() // an error comes again
		}
	}
}

// promptBits sizes the table of prompts, at 2 MiB. A prompt is forgotten when a later one takes its slot.
const promptBits = 18

// prompts finds the conversations among plain prompts. Nothing in one marks the end of the shared
// template, so no fixed part of it will do. But each turn begins with the whole prompt of the last.
//
// A slot has 32 bits of a prompt's hash, and then its conversation.
type prompts [1 << promptBits]atomic.Uint64

// conversation returns that of the longest earlier prompt that this one begins with, or a new one.
// A prompt is continued only once, or one that was just the template would claim all that follow.
func (p *prompts) conversation(asker uint64, prompt []byte) uint32 {
	hash, found, entry := p.find(asker, prompt)
	conversation := uint32(hash >> 32)
	if found != nil && found.CompareAndSwap(entry, 0) {
		conversation = uint32(entry)
	}
	p[hash>>(64-promptBits)].Store(hash<<32 | uint64(conversation))
	return conversation
}

// peek is conversation for a prompt that is not a turn yet.
func (p *prompts) peek(asker uint64, prompt []byte) uint32 {
	hash, found, entry := p.find(asker, prompt)
	if found != nil {
		return uint32(entry)
	}
	return uint32(hash >> 32)
}

func (p *prompts) find(asker uint64, prompt []byte) (hash uint64, found *atomic.Uint64, entry uint64) {
	hash = asker
	for _, b := range bytes.TrimRight(prompt, "\"] \t\r\n") { // the JSON of a string or of token ids, left open
		hash = (hash ^ hash>>32 ^ uint64(b)) * 0x9e3779b97f4a7c15
		slot := &p[hash>>(64-promptBits)]
		if held := slot.Load(); uint32(held>>32) == uint32(hash) {
			found, entry = slot, held
		}
	}
	return hash, found, entry
}
