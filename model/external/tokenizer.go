package external

import (
	"fmt"
	"slices"
	"time"

	"fernhollow.example/baton/model"
)

// encodeTimeout is how long a tokenizer may take over one prompt, and how long a prompt waits for
// a tokenizer that is starting again.
const encodeTimeout = 10 * time.Second

// longPromptBytes is the most that a short prompt waits behind. A call cannot be interrupted, and
// real tokenizers take about a second for a megabyte.
const longPromptBytes = 64 << 10

// vocabulary has the bytes of every token, so that a stream's tokens cost no calls.
type vocabulary struct {
	bytes []byte
	ends  []uint32 // 0, and then where each token ends in bytes
}

func askTexts(c *conn, tokens int) (vocabulary, error) {
	v := vocabulary{ends: []uint32{0}}
	err := c.do(call{kind: askVocabulary, timeout: startTimeout, read: func(body []byte) error {
		for len(body) >= 4 && int(littleEndian.Uint32(body)) <= len(body)-4 {
			end := 4 + littleEndian.Uint32(body)
			v.bytes = append(v.bytes, body[4:end]...)
			v.ends = append(v.ends, uint32(len(v.bytes)))
			body = body[end:]
		}
		if found := len(v.ends) - 1; found != tokens || len(body) > 0 {
			return fmt.Errorf("has %d tokens and %d more bytes, want %d tokens", found, len(body), tokens)
		}
		return nil
	}})
	return v, err
}

// AppendText implements [model.Tokenizer]. A token outside the vocabulary has no text.
func (m *Model) AppendText(dst []byte, token model.Token) []byte {
	if int(token) >= m.spec.Vocabulary {
		return dst
	}
	return append(dst, m.texts.bytes[m.texts.ends[token]:m.texts.ends[token+1]]...)
}

// TokenName implements [model.TokenNamer].
func (m *Model) TokenName(token model.Token) string { return m.described.TokenNames[token] }

// Encode implements [model.Tokenizer]. It returns no tokens where TryEncode fails.
func (m *Model) Encode(text string) []model.Token {
	tokens, _ := m.TryEncode(text)
	return tokens
}

// EncodeChat implements [model.Tokenizer]. It returns no tokens where TryEncodeChat fails.
func (m *Model) EncodeChat(messages []model.Message) []model.Token {
	tokens, _ := m.TryEncodeChat(messages)
	return tokens
}

// TryEncode implements [model.FallibleTokenizer].
func (m *Model) TryEncode(text string) ([]model.Token, error) {
	return m.encode(askEncode, func(dst []byte) []byte { return append(dst, text...) })
}

// TryEncodeChat implements [model.FallibleTokenizer].
func (m *Model) TryEncodeChat(messages []model.Message) ([]model.Token, error) {
	chat := make([]chatMessage, len(messages))
	for i, message := range messages {
		chat[i] = chatMessage{Role: message.Role, Content: message.Content}
	}
	return m.encode(askEncodeChat, appendJSON(chat))
}

func (m *Model) encode(kind byte, write func(dst []byte) []byte) ([]model.Token, error) {
	var tokens []model.Token
	err := m.ask(kind, write(nil), func(body []byte) (err error) {
		tokens, err = readTokens(body)
		return err
	})
	// A tokenizer may know tokens that the weights have no row for, and any client can type those.
	if at := slices.IndexFunc(tokens, func(token model.Token) bool { return int(token) >= m.spec.Vocabulary }); at >= 0 {
		return nil, fmt.Errorf("the text has token %d, which is outside the model's vocabulary of %d", tokens[at], m.spec.Vocabulary)
	}
	return tokens, err
}

func readTokens(body []byte) ([]model.Token, error) {
	if len(body)%model.TokenBytes != 0 {
		return nil, fmt.Errorf("has %d bytes, which is no whole number of tokens", len(body))
	}
	tokens := make([]model.Token, 0, len(body)/model.TokenBytes)
	for data := range slices.Chunk(body, model.TokenBytes) {
		tokens = append(tokens, littleEndian.Uint32(data))
	}
	return tokens, nil
}
