package fake

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"fernhollow.example/baton/model"
)

// saltFields each change every token, by a hash of their values.
var saltFields = []string{"frequency_penalty", "presence_penalty", "repetition_penalty", "min_p"}

var otherFields = []string{
	"logit_bias", "logprobs", "top_logprobs", "tools", "tool_choice", "parallel_tool_calls", "response_format",
	"reasoning_effort", "chat_template_kwargs",
}

// options are the fields that are not salt.
type options struct {
	Bias        map[model.Token]float64 `json:"logit_bias"`
	Logprobs    bool
	TopLogprobs uint8 `json:"top_logprobs"`

	Tools      []tool
	ToolChoice json.RawMessage `json:"tool_choice"`
	Parallel   *bool           `json:"parallel_tool_calls"`
	Format     struct {
		Type   string
		Schema struct{ Schema json.RawMessage } `json:"json_schema"`
	} `json:"response_format"`
	Effort   string `json:"reasoning_effort"`
	Template struct {
		Thinking *bool `json:"enable_thinking"`
	} `json:"chat_template_kwargs"`
}

type tool struct {
	Function struct {
		Name       string
		Parameters json.RawMessage
	}
}

// sampler is what the last stage does for a request with fields. State does not depend on it.
type sampler struct {
	options
	salt   uint16
	banned []model.Token // by a bias of -100, in order
	forced model.Token   // by a bias of 100; vocabulary for none
}

func newSampler(fields model.Fields) *sampler {
	s := &sampler{forced: vocabulary}
	_ = fields.Decode(&s.options) // a field of the wrong type has no effect
	salt, nudges := string(fields.Only(saltFields)), map[model.Token]float64{}
	for token, bias := range s.Bias {
		switch {
		case bias >= 100:
			s.forced = min(s.forced, token)
		case bias <= -100:
			s.banned = append(s.banned, token)
		case bias != 0:
			nudges[token] = bias
		}
	}
	s.Bias = nil // it takes several times the memory of its text
	slices.Sort(s.banned)
	if salt != "" || len(nudges) > 0 {
		sum := sha256.Sum256(fmt.Append(nil, salt, nudges))
		s.salt = binary.BigEndian.Uint16(sum[:]) | 1
	}
	return s
}

// sample sets the token that follows a position, and its note, from the position's output.
func (s *sampler) sample(step *model.Step, offset int, out *digest) {
	token := model.Token(binary.BigEndian.Uint16(out[:]) ^ s.salt)
	for range s.banned {
		if _, banned := slices.BinarySearch(s.banned, token); !banned {
			break
		}
		token = (token + 1) % vocabulary
	}
	if s.forced < vocabulary {
		token = s.forced
	}
	step.SetToken(offset, token)
	if !s.Logprobs || step.Position+offset < step.PromptLength-1 {
		return
	}
	// The token has half of the probability or more, and each after it half of what is left.
	likeliest := 0.5 + float64(out[2])/512
	chosen := model.Logprob{Token: token, Value: float32(math.Log(likeliest))}
	note := model.AppendLogprob(nil, chosen)
	for rank := range int(min(s.TopLogprobs, 20)) {
		next := chosen
		if rank > 0 {
			next = model.Logprob{Token: (token + model.Token(rank)) % vocabulary, Value: float32(math.Log(math.Ldexp(1-likeliest, -rank)))}
		}
		note = model.AppendLogprob(note, next)
	}
	step.SetNote(offset, note)
}
