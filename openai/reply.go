package openai

import (
	"fmt"
	"strconv"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
)

// reply writes the JSON objects of one answer: the chunks of a stream, or the one whole object.
// What they share is formatted once.
type reply struct {
	head            []byte // up to and including the bracket that opens the choices
	open, close     string // around a choice's text
	tokenIDs        bool
	continuousUsage bool
	promptTokens    int
	generation      *baton.Stream
	request         *request
	tokenizer       model.Tokenizer
	spill           spill
}

func newReply(r *request, modelName, version string, generation *baton.Stream, tokenizer model.Tokenizer) reply {
	p := reply{
		tokenIDs: r.tokenIDs, continuousUsage: r.continuousUsage || !r.stream, promptTokens: len(r.Prompt),
		generation: generation, request: r, tokenizer: tokenizer, spill: keepAll,
	}
	prefix, object := "chatcmpl-", "chat.completion"
	switch {
	case !r.chat:
		prefix, object = "cmpl-", "text_completion"
		p.open, p.close = `{"index":0,"text":`, `,"logprobs":null`
	case r.stream:
		object = "chat.completion.chunk"
		p.open, p.close = `{"index":0,"delta":{"content":`, `}`
	default:
		p.open, p.close = `{"index":0,"message":{"role":"assistant","content":`, `,"refusal":null},"logprobs":null`
	}
	p.head = fmt.Appendf(nil, `{"id":"%s%s","object":"%s","created":%d,"model":%s,"system_fingerprint":"%s",%s"choices":[`,
		prefix, generation.ID(), object, generation.Created().Unix(), quote(modelName), version, r.tierMember(generation.Tier()))
	return p
}

// appendChoice appends an object with one choice. finish is "" until the end, and count is the
// number of tokens so far.
func (p *reply) appendChoice(dst []byte, next piece, tokens []model.Token, finish string, count int) []byte {
	dst = append(dst, p.head...)
	if finish != "" && next.more == nil && p.request.chat && p.request.stream {
		next.more = new(details)
	}
	if next.more == nil {
		dst = append(appendString(append(dst, p.open...), next.text), p.close...)
	} else {
		dst = p.appendDetailed(dst, next, finish != "")
	}
	return p.appendChoiceEnd(dst, tokens, finish, count)
}

// appendRole appends the chunk that opens a chat stream.
func (p *reply) appendRole(dst []byte) []byte {
	dst = append(append(dst, p.head...), `{"index":0,"delta":{"role":"assistant","content":""}`...)
	return p.appendChoiceEnd(dst, nil, "", 0)
}

// appendChoiceEnd keeps token_ids just before finish_reason, where the Go client looks first.
func (p *reply) appendChoiceEnd(dst []byte, tokens []model.Token, finish string, count int) []byte {
	if p.tokenIDs {
		dst = append(dst, `,"token_ids":[`...)
		for i, token := range tokens {
			if i > 0 {
				dst = append(dst, ',')
			}
			dst = strconv.AppendUint(dst, uint64(token), 10)
		}
		dst = append(dst, ']')
	}
	if finish == "" {
		dst = append(dst, `,"finish_reason":null}]`...)
	} else {
		dst = append(append(append(dst, `,"finish_reason":"`...), finish...), `"}]`...)
	}
	if p.continuousUsage {
		dst = p.appendUsage(dst, count, finish != "")
	}
	return append(dst, '}')
}

// appendUsageChunk appends the chunk with no choices that follows the finish reason.
func (p *reply) appendUsageChunk(dst []byte, count int) []byte {
	return append(p.appendUsage(append(append(dst, p.head...), ']'), count, true), '}')
}

func (p *reply) appendUsage(dst []byte, count int, ended bool) []byte {
	dst = strconv.AppendInt(append(dst, `,"usage":{"prompt_tokens":`...), int64(p.promptTokens), 10)
	dst = strconv.AppendInt(append(dst, `,"completion_tokens":`...), int64(count), 10)
	dst = strconv.AppendInt(append(dst, `,"total_tokens":`...), int64(p.promptTokens+count), 10)
	cached := 0
	if count > 0 || ended { // earlier, it would depend on timing
		cached = p.generation.CachedTokens()
	}
	dst = strconv.AppendInt(append(dst, `,"prompt_tokens_details":{"cached_tokens":`...), int64(cached), 10)
	return append(dst, "}}"...)
}
