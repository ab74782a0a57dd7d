package openai

import (
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"fernhollow.example/baton/model"
)

// This file writes the choice of a request that is not plain. proxy/whole.go adds a stream's up to the same bytes.

// lowestLogprob stands for minus infinity, which JSON lacks, as it does in OpenAI's answers.
const lowestLogprob = -9999

// appendDetailed appends a choice up to its token ids.
func (p *reply) appendDetailed(dst []byte, next piece, ending bool) []byte {
	more, r := next.more, p.request
	switch {
	case !r.chat:
		return p.appendTextScores(appendString(append(dst, p.open...), next.text), more.scores)
	case r.stream:
		dst = p.appendDelta(append(dst, `{"index":0,"delta":`...), next, ending)
	case len(next.text) == 0 && len(more.calls) > 0:
		dst = p.appendMessageEnd(append(append(dst, p.open...), "null"...), more)
	default:
		dst = p.appendMessageEnd(appendString(append(dst, p.open...), next.text), more)
	}
	switch {
	case r.logprobs:
		dst = appendLongList(append(dst, `,"logprobs":{"content":`...), more.scores, p.spill, p.appendScore)
		return append(dst, `,"refusal":null}`...)
	case r.stream:
		return dst
	}
	return append(dst, `,"logprobs":null`...)
}

func (p *reply) appendDelta(dst []byte, next piece, ending bool) []byte {
	start, empty := len(dst), len(next.text)+len(next.more.reasoning)+len(next.more.calls) == 0
	if empty && ending {
		return append(dst, "{}"...) // OpenAI's Go SDK takes even an empty content for more to come
	}
	if len(next.text) > 0 || empty {
		dst = appendString(append(dst, `,"content":`...), next.text)
	}
	dst = p.appendReasoningAndCalls(dst, next.more)
	dst[start] = '{'
	return append(dst, '}')
}

func (p *reply) appendMessageEnd(dst []byte, more *details) []byte {
	return append(p.appendReasoningAndCalls(append(dst, `,"refusal":null`...), more), '}')
}

func (p *reply) appendReasoningAndCalls(dst []byte, more *details) []byte {
	if len(more.reasoning) > 0 {
		dst = appendString(append(dst, `,"reasoning_content":`...), more.reasoning)
	}
	if len(more.calls) > 0 {
		dst = appendList(append(dst, `,"tool_calls":`...), more.calls, p.appendCall)
	}
	return dst
}

// callID is the same after a resume, as the completion's id is.
func callID(completion string, index int) string { return fmt.Sprintf("call_%s_%d", completion, index) }

func (p *reply) appendCall(dst []byte, call callPiece) []byte {
	dst = append(dst, '{')
	if p.request.stream {
		dst = fmt.Appendf(dst, `"index":%d,`, call.index)
	}
	if call.name != "" {
		dst = fmt.Appendf(dst, `"id":"%s","type":"function","function":{"name":%s,`, callID(p.generation.ID(), call.index), quote(call.name))
	} else {
		dst = append(dst, `"function":{`...)
	}
	return append(appendString(append(dst, `"arguments":`...), call.arguments), "}}"...)
}

func (p *reply) appendScore(dst []byte, s score) []byte {
	dst = append(p.appendLogprob(dst, s.Logprob), `,"top_logprobs":`...)
	dst = appendList(dst, s.top, func(dst []byte, l model.Logprob) []byte { return append(p.appendLogprob(dst, l), '}') })
	return append(dst, '}')
}

// appendLogprob leaves its object open.
func (p *reply) appendLogprob(dst []byte, l model.Logprob) []byte {
	text := p.tokenizer.AppendText(nil, l.Token)
	dst = appendValue(append(appendString(append(dst, `{"token":`...), text), `,"logprob":`...), l)
	return appendList(append(dst, `,"bytes":`...), text, func(dst []byte, b byte) []byte { return strconv.AppendUint(dst, uint64(b), 10) })
}

func appendValue(dst []byte, l model.Logprob) []byte {
	return strconv.AppendFloat(dst, float64(min(max(l.Value, lowestLogprob), 0)), 'g', -1, 32)
}

// appendTextScores appends log-probabilities in the older form, which /v1/completions has.
func (p *reply) appendTextScores(dst []byte, scores []score) []byte {
	dst = appendLongList(append(dst, `,"logprobs":{"tokens":`...), scores, p.spill, func(dst []byte, s score) []byte { return append(dst, p.quoteToken(s.Token)...) })
	dst = appendLongList(append(dst, `,"token_logprobs":`...), scores, p.spill, func(dst []byte, s score) []byte { return appendValue(dst, s.Logprob) })
	dst = appendLongList(append(dst, `,"top_logprobs":`...), scores, p.spill, p.appendTopByText)
	dst = appendLongList(append(dst, `,"text_offset":`...), scores, p.spill, func(dst []byte, s score) []byte { return strconv.AppendInt(dst, int64(s.offset), 10) })
	return append(dst, '}')
}

// appendTopByText has the chosen token too. Of tokens that are spelt alike it keeps that one, or else the first.
func (p *reply) appendTopByText(dst []byte, s score) []byte {
	var texts []string
	separator, chosen := byte('{'), p.quoteToken(s.Token)
	for _, l := range append(slices.Clip(s.top), s.Logprob) {
		text := p.quoteToken(l.Token)
		if !slices.Contains(texts, text) && (text != chosen || l.Token == s.Token) {
			dst = appendValue(append(append(append(dst, separator), text...), ':'), l)
			texts, separator = append(texts, text), ','
		}
	}
	return append(dst, '}')
}

func (p *reply) quoteToken(token model.Token) string {
	return string(appendSpelt(nil, p.tokenizer.AppendText(nil, token)))
}

// appendSpelt quotes a token's text. It spells part of a character by its bytes, which JSON cannot hold.
func appendSpelt(dst, text []byte) []byte {
	if utf8.Valid(text) {
		return appendString(dst, text)
	}
	spelt := []byte("bytes:")
	for _, b := range text {
		spelt = fmt.Appendf(spelt, `\x%02x`, b)
	}
	return appendString(dst, spelt)
}

func appendList[T any](dst []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	dst = append(dst, '[')
	for i, item := range items {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = appendItem(dst, item)
	}
	return append(dst, ']')
}
