// Package bytetext is the tokenizer that the built-in models share: one token for each byte.
package bytetext

import "fernhollow.example/baton/model"

// Encode returns the bytes of a text as tokens.
func Encode(text string) []model.Token {
	return appendTokens(make([]model.Token, 0, len(text)), text)
}

// EncodeChat encodes a "role: content" line for each message, then "assistant:".
func EncodeChat(messages []model.Message) []model.Token {
	var tokens []model.Token
	for _, message := range messages {
		tokens = appendTokens(tokens, message.Role, ": ", message.Content, "\n")
	}
	return appendTokens(tokens, "assistant:")
}

func appendTokens(tokens []model.Token, texts ...string) []model.Token {
	for _, text := range texts {
		for i := range len(text) {
			tokens = append(tokens, model.Token(text[i]))
		}
	}
	return tokens
}
