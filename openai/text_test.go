package openai

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"fernhollow.example/baton/model"
)

// vocabulary is a tokenizer whose token i is its i-th string.
type vocabulary struct {
	model.Tokenizer
	texts []string
}

func (v vocabulary) AppendText(dst []byte, token model.Token) []byte {
	return append(dst, v.texts[token]...)
}

// spellAll returns what each of the texts releases, up to a stop string.
func spellAll(texts []string, stops ...string) (released []string) {
	s := speller{tokenizer: vocabulary{texts: texts}}
	for _, stop := range stops {
		s.stops = append(s.stops, []byte(stop))
	}
	for i := 0; i < len(texts) && !s.stopped; i++ {
		released = append(released, string(s.next(model.Token(i), i == len(texts)-1)))
	}
	return released
}

func TestSpeller(t *testing.T) {
	for _, c := range []struct{ name, tokens, stops, want string }{
		{"a stop within a token", "ab|cde|f", "d", "ab|c"},
		{"a stop across three tokens", "ab|c|de|f", "bcd", "a||"},
		{"half a stop that goes another way", "ab|x|y", "bc", "a|bx|y"},
		{"half a stop at the end", "a|b", "bc", "a|b"},
		{"a stop that overlaps itself", "a|a|a|b|c", "aab", "||a|"},
		{"the earliest of two", "abc|d", "c,ab", ""},
		{"a character in three tokens", "a\xe2|\x82|\xacb|c", "z", "a||€b|c"},
		{"a character that is a stop", "a\xe2|\x82\xac|c", "€", "a|"},
		{"bytes that are no character", "\xff|\xe2|a|\xe2", "z", "\xff||\xe2a|\xe2"},
	} {
		got := spellAll(strings.Split(c.tokens, "|"), strings.Split(c.stops, ",")...)
		if want := strings.Split(c.want, "|"); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", c.name, got, want)
		}
	}
}

// However a text is cut into tokens, a client decodes the text before the first stop.
func FuzzSpeller(f *testing.F) {
	f.Add("a\"\\\n\x01€\u2028😀\xff\xe2\x82 stop here", "stop", uint8(0))
	f.Add("aaab😀", "😀", uint8(2))
	f.Fuzz(func(t *testing.T, text, stop string, size uint8) {
		if stop == "" || !utf8.ValidString(stop) {
			t.Skip()
		}
		var tokens []string
		for chunk := range slices.Chunk([]byte(text), int(size)+1) {
			tokens = append(tokens, string(chunk))
		}
		var got strings.Builder
		for _, released := range spellAll(tokens, stop) {
			var piece string
			if err := json.Unmarshal(quote(released), &piece); err != nil {
				t.Fatal(err)
			}
			got.WriteString(piece)
		}
		before, _, _ := strings.Cut(text, stop)
		if want := string([]rune(before)); got.String() != want {
			t.Errorf("got %q, want %q", got.String(), want)
		}
	})
}
