package openai

import (
	"cmp"
	"encoding/json"
	"math"

	"github.com/go-json-experiment/json/jsontext"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/http/responses"
	"fernhollow.example/baton/model"
)

const (
	defaultCompletionTokens = 16
	defaultChatTokens       = 4096
	maxStops                = 16
	maxStopBytes            = 256
	maxSaltBytes            = 1024
)

// request is a completion or chat request that has been checked.
type request struct {
	baton.Request
	chat, stream    bool
	onlyCounts      bool // it will not run, so its prompt may have any length
	stops           [][]byte
	stopTokens      []model.Token
	hasNames        bool       // some message has a name
	packed          bool       // the prompt came as the tokens that an earlier stream gave
	packedStops     bool       // and stopTokens came with it
	unchecked       string     // the longest of the model's fields, while the model has yet to check them
	ceiling         baton.Tier // the highest that it allows
	namesTier       bool
	logprobs        bool
	topLogprobs     int
	tokenIDs        bool
	usage           bool // a stream ends with a usage chunk
	continuousUsage bool // and every chunk has the usage so far

	response *responses.Reply // translates the stream, if the client asked for a response
}

// wantsEvents reports whether the client asked for a stream.
func (r *request) wantsEvents() bool { return r.stream && (r.response == nil || r.response.Stream) }

func readRequest(f *fields, chat bool, spec model.Spec, tokenizer model.Tokenizer) (*request, error) {
	r := &request{chat: chat}
	if err := r.read(f, spec, tokenizer); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *request) read(f *fields, spec model.Spec, tokenizer model.Tokenizer) error {
	var name string
	if !f.decode("model", "a string", &name) {
		f.fail(badField("model", "missing_required_parameter", "is required; this cluster serves %q", spec.Name))
	} else if name != spec.Name {
		f.fail(unknownModel(name, spec.Name))
	}

	r.stream, r.tokenIDs = f.boolean("stream"), f.boolean("return_token_ids")
	r.Resumable = f.boolean("resumable") && r.stream
	r.IgnoreEndOfText = f.boolean("ignore_eos")
	r.Sampling = readSampling(f)
	r.CacheSalt = readSalt(f)
	readCount(f)
	r.readTier(f)
	r.stops = readStops(f)
	r.readStreamOptions(f)
	r.readFields(f, &spec, tokenizer)
	r.Prompt = r.readPrompt(f, spec, tokenizer)
	r.readLength(f, spec)
	r.stopTokens = r.readStopTokens(f, &spec, tokenizer)
	if raw := f.take("seen_token_ids"); raw != nil {
		var err error
		r.Seen, err = parseTokens("seen_token_ids", raw, spec)
		f.fail(err)
	}
	if len(r.Seen) > r.MaxTokens {
		f.fail(badField("seen_token_ids", "invalid_value", "has %d tokens, and max_tokens is %d", len(r.Seen), r.MaxTokens))
	}
	return f.finish()
}

func readSampling(f *fields) model.Sampling {
	sampling := model.Sampling{
		Temperature: f.number("temperature", 1, 0, 2),
		TopP:        f.number("top_p", 1, 0, 1),
		TopK:        max(f.integer("top_k", -1), 0), // -1 is the usual spelling of "all"
	}
	if sampling.TopP == 0 {
		sampling.TopK = 1 // the client means "only the likeliest", and a model would read "all"
	}
	if seed := int64(0); f.decode("seed", "a 64-bit integer", &seed) {
		// A seed of 0 must repeat like any other, and the gateway would read it as none.
		sampling.Seed = cmp.Or(uint64(seed), math.MaxInt64)
	}
	return sampling
}

// readSalt refuses an empty salt, which is likely a tenant's id that went missing, and one that
// decoding would make equal to others.
func readSalt(f *fields) (salt string) {
	raw := jsontext.Value(f.members["cache_salt"])
	switch {
	case !f.decode("cache_salt", "a string", &salt):
	case salt == "" || len(salt) > maxSaltBytes:
		f.fail(badField("cache_salt", "invalid_value", "must have from 1 to %d bytes, not %d", maxSaltBytes, len(salt)))
	case !raw.IsValid():
		f.fail(badField("cache_salt", "invalid_value", "has half of a surrogate pair; send a binary salt as hexadecimal"))
	}
	return salt
}

func readStops(f *fields) [][]byte {
	raw := f.take("stop")
	if raw == nil {
		return nil
	}
	texts := make([]string, 1)
	if json.Unmarshal(raw, &texts[0]) != nil && json.Unmarshal(raw, &texts) != nil {
		f.fail(mustBe("stop", "a string or an array of strings", raw))
	}
	if len(texts) > maxStops {
		f.fail(badField("stop", "invalid_value", "has %d strings, and the limit is %d", len(texts), maxStops))
		return nil
	}
	var stops [][]byte
	for _, text := range texts {
		if len(text) > maxStopBytes {
			f.fail(badField("stop", "invalid_value", "has a string of %d bytes, and the limit is %d", len(text), maxStopBytes))
		} else if text != "" {
			stops = append(stops, []byte(text))
		}
	}
	return stops
}

func (r *request) readStreamOptions(f *fields) {
	var options struct {
		Usage      bool `json:"include_usage"`
		Continuous bool `json:"continuous_usage_stats"`
	}
	f.decode("stream_options", "an object whose include_usage and continuous_usage_stats are true or false", &options)
	r.usage, r.continuousUsage = options.Usage, options.Usage && options.Continuous
}

func (r *request) readLength(f *fields, spec model.Spec) {
	old, current := f.integer("max_tokens", 1), f.integer("max_completion_tokens", 1)
	name := "max_tokens"
	if current != 0 {
		name = "max_completion_tokens"
	}
	fallback, room := defaultCompletionTokens, max(spec.MaxPositions-len(r.Prompt), 0)
	if r.chat {
		fallback = defaultChatTokens
	}
	r.MaxTokens = cmp.Or(current, old, min(fallback, room))
	if r.MaxTokens > room && !r.onlyCounts {
		f.fail(badField(name, "context_length_exceeded", "is %d and the prompt has %d tokens, which together pass the limit of %d positions",
			r.MaxTokens, len(r.Prompt), spec.MaxPositions))
	}
	// Load generators fix a length with min_tokens equal to max_tokens. No other use can be honoured.
	switch least := f.integer("min_tokens", 0); {
	case least == r.MaxTokens && len(r.stops) == 0:
		r.IgnoreEndOfText = true
	case least > 0:
		f.fail(badField("min_tokens", "unsupported_parameter", "is supported only when it equals %s and there is no stop", name))
	}
}
