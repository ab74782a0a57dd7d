package model

// Tokenizer turns text into tokens and back. A model needs one only to be served over HTTP.
// It must be safe for concurrent use.
type Tokenizer interface {
	// Encode returns the tokens of a text.
	Encode(text string) []Token
	// EncodeChat applies the chat template, and ends where the assistant's reply begins.
	EncodeChat(messages []Message) []Token
	// AppendText appends a token's bytes, which may be only part of a UTF-8 character.
	AppendText(dst []byte, token Token) []byte
}

// TokenNamer is a [Tokenizer] that can name the tokens which add no text to a reply, for /tokenize.
type TokenNamer interface {
	// TokenName returns a name such as "<|im_end|>", or "".
	TokenName(token Token) string
}

// Message is one turn of a chat.
type Message struct {
	Role, Content string
}

// FallibleTokenizer is a [Tokenizer] that can fail, as one in another process can. An error that
// wraps [ErrEngineLost] is the tokenizer's fault. Any other refuses the input, and is shown to the client.
type FallibleTokenizer interface {
	TryEncode(text string) ([]Token, error)
	TryEncodeChat(messages []Message) ([]Token, error)
}

// Encode returns the tokens of a text, or the error of a [FallibleTokenizer].
func Encode(tokenizer Tokenizer, text string) ([]Token, error) {
	if fallible, ok := tokenizer.(FallibleTokenizer); ok {
		return fallible.TryEncode(text)
	}
	return tokenizer.Encode(text), nil
}

// EncodeChat returns the tokens of a chat, or the error of a [FallibleTokenizer].
func EncodeChat(tokenizer Tokenizer, messages []Message) ([]Token, error) {
	if fallible, ok := tokenizer.(FallibleTokenizer); ok {
		return fallible.TryEncodeChat(messages)
	}
	return tokenizer.EncodeChat(messages), nil
}
