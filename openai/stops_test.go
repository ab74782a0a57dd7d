package openai

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
)

const turnMarker = "<|turn|>"

// withMarker makes one token special: it has no text, and turnMarker encodes to it.
type withMarker struct {
	model.Tokenizer
	marker model.Token
}

func (m withMarker) Encode(text string) (tokens []model.Token) {
	for i, part := range strings.Split(text, turnMarker) {
		if i > 0 {
			tokens = append(tokens, m.marker)
		}
		tokens = append(tokens, m.Tokenizer.Encode(part)...)
	}
	return tokens
}

func (m withMarker) AppendText(dst []byte, token model.Token) []byte {
	if token == m.marker {
		return dst
	}
	return m.Tokenizer.AppendText(dst, token)
}

func TestAStopStringMayBeASpecialToken(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	tokens, texts := c.reference(chatPrompt, 4)
	c.tokenizer = withMarker{c.tokenizer, tokens[3]}
	f := c.front()

	// The first stop begins with the text before the token, which is therefore held back until then.
	body := askf(chatHi+","+everything+`,"max_tokens":9,"stop":%v`, []string{texts[2] + "never", turnMarker})
	events := f.post(body).events()
	wantSame(t, summarize(t, events...), summary{text: strings.Join(texts[:3], ""), finish: "stop", tokens: tokens, used: 4})

	f.post(askf(chatHi+`,"stop":%v`, turnMarker+"user")).wantError(http.StatusBadRequest, "unsupported_parameter")
}

// slowSpeller gives a generation time to run ahead of its reader, at one token.
type slowSpeller struct {
	model.Tokenizer
	slow model.Token
}

func (s slowSpeller) AppendText(dst []byte, token model.Token) []byte {
	if token == s.slow {
		time.Sleep(100 * time.Millisecond)
	}
	return s.Tokenizer.AppendText(dst, token)
}

func TestAResumeOfAnAnswerThatStoppedRebuildsNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.pace = time.Millisecond
	tokens, texts := c.start(2).reference(chatPrompt, 8)
	body := askf(chatHi+","+everything+`,"ignore_eos":true,"max_tokens":5000,"stop":%v`, strings.Join(texts[5:], ""))
	first := c.front()
	c.tokenizer = slowSpeller{c.tokenizer, tokens[7]}
	second := c.front()
	reply := first.post(body)
	want := summarize(t, reply.events()...)
	wantSame(t, want.finish, "stop")
	await(t, "the state to be freed", func() bool {
		return !slices.ContainsFunc(c.stages, func(s *baton.Stage) bool { return s.Stats().Live > 0 })
	})
	wantSame(t, summarize(t, second.post(body, cursorHeader, reply.Header.Get(startHeader)).events()...), want)
	for _, stage := range c.stages {
		wantSame(t, stage.Stats().Rebuilt, 0)
	}
}
