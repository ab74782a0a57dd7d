package fake

import (
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/internal/bytetext"
)

// Encode returns one token for each byte of the text.
func (*Model) Encode(text string) []model.Token { return bytetext.Encode(text) }

// EncodeChat encodes a "role: content" line for each message, then "assistant:".
func (*Model) EncodeChat(messages []model.Message) []model.Token {
	return bytetext.EncodeChat(messages)
}

// AppendText appends a space and five letters that spell the token's 16 bits.
func (*Model) AppendText(dst []byte, t model.Token) []byte {
	const consonants, vowels = "bdfghjklmnprstvz", "aiou"
	return append(dst, ' ', consonants[t>>12&15], vowels[t>>10&3], consonants[t>>6&15], vowels[t>>4&3], consonants[t&15])
}
