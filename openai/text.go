package openai

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"unicode/utf8"

	"fernhollow.example/baton/model"
)

// speller turns tokens into the text that a client may see. It holds back what may yet become a
// stop string, and the first bytes of a UTF-8 character. Its state depends only on the tokens so
// far, so feeding it the seen tokens restores it after a resume.
type speller struct {
	tokenizer model.Tokenizer
	stops     [][]byte
	stopped   bool

	buffer   []byte
	released int // the length of the part of buffer that the last call returned
}

// next takes a token and returns the text that it releases, which is valid until the next call.
// The last token releases all that is held.
func (s *speller) next(token model.Token, last bool) []byte {
	s.buffer = s.tokenizer.AppendText(append(s.buffer[:0], s.held()...), token)
	return s.release(last)
}

// add is next for text that a parser has spelt.
func (s *speller) add(text string, last bool) []byte {
	s.buffer = append(append(s.buffer[:0], s.held()...), text...)
	return s.release(last)
}

func (s *speller) release(last bool) []byte {
	if at := s.firstStop(); at >= 0 {
		s.buffer, s.stopped = s.buffer[:at], true
	}
	s.released = len(s.buffer)
	if !last && !s.stopped {
		s.released = wholeCharacters(s.buffer[:s.possibleStop()])
	}
	return s.buffer[:s.released]
}

func (s *speller) held() []byte { return s.buffer[s.released:] }

// firstStop returns where the earliest stop string begins, or -1.
func (s *speller) firstStop() int {
	first := -1
	for _, stop := range s.stops {
		if at := bytes.Index(s.buffer, stop); at >= 0 && (first < 0 || at < first) {
			first = at
		}
	}
	return first
}

// possibleStop returns where the longest tail that begins a stop string starts, or the length.
func (s *speller) possibleStop() int {
	first := len(s.buffer)
	for _, stop := range s.stops {
		for at := max(0, len(s.buffer)-len(stop)); at < first; at++ {
			if bytes.HasPrefix(stop, s.buffer[at:]) {
				first = at
			}
		}
	}
	return first
}

// wholeCharacters returns the length of text without an unfinished last character.
func wholeCharacters(text []byte) int {
	for at := len(text) - 1; at >= 0 && at > len(text)-utf8.UTFMax; at-- {
		if utf8.RuneStart(text[at]) {
			if utf8.FullRune(text[at:]) {
				break
			}
			return at
		}
	}
	return len(text)
}

// appendString appends text as a JSON string. Each byte that is not UTF-8 becomes U+FFFD.
func appendString(dst, text []byte) []byte {
	const digits = "0123456789abcdef"
	dst = append(dst, '"')
	for len(text) > 0 {
		r, size := utf8.DecodeRune(text)
		switch text = text[size:]; {
		case r == '"' || r == '\\':
			dst = append(dst, '\\', byte(r))
		case r == '\n':
			dst = append(dst, '\\', 'n')
		case r < ' ' || r == '\u0085' || r == '\u2028' || r == '\u2029': // some clients end a line at these
			dst = append(dst, '\\', 'u', digits[r>>12], digits[r>>8&15], digits[r>>4&15], digits[r&15])
		default:
			dst = utf8.AppendRune(dst, r)
		}
	}
	return append(dst, '"')
}

func quote(text string) []byte { return appendString(nil, []byte(text)) }

// maxDigestedTokens is above any real vocabulary, and keeps an absurd one from taking minutes.
const maxDigestedTokens = 1 << 20

// digestTexts tells tokenizers apart by how they spell. How they encode shows in a prompt's tokens.
func digestTexts(tokenizer model.Tokenizer, vocabulary int) string {
	digest := sha256.New()
	var text []byte
	for token := range min(vocabulary, maxDigestedTokens) {
		text = appendTextIfAny(tokenizer, text[:0], model.Token(token))
		text = binary.LittleEndian.AppendUint32(text, uint32(len(text)))
		digest.Write(text)
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// appendTextIfAny appends nothing if the tokenizer panics, as it may for padding that a model never picks.
func appendTextIfAny(tokenizer model.Tokenizer, dst []byte, token model.Token) (text []byte) {
	defer func() {
		if recover() != nil {
			text = dst
		}
	}()
	return tokenizer.AppendText(dst, token)
}
