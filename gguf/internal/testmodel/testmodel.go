// Package testmodel writes small GGUF models with random weights, so that tests need no download.
package testmodel

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

// Type is a type of weights.
type Type struct {
	Name                 string
	id, weights, size    int // of a block
	scalesAt, scaleCount int // a block's 16-bit scales, which must not be random bytes
	scale                uint16
}

// Types has those with kernels of their own, and last one that goes to ggml. Each one's scale makes a weight about 0.05.
var Types = []Type{
	F32, {"F16", 1, 1, 2, 0, 0, 0}, {"BF16", 30, 1, 2, 0, 0, 0},
	{"Q4_0", 2, 32, 18, 0, 1, 0x2000}, {"Q5_0", 6, 32, 22, 0, 1, 0x1c00}, Q8,
	{"Q4_K", 12, 256, 144, 0, 2, 0x0800}, {"Q5_K", 13, 256, 176, 0, 2, 0x0400}, {"Q6_K", 14, 256, 210, 208, 1, 0},
	{"Q3_K", 11, 256, 110, 108, 1, 0x1000}, {"IQ4_NL", 20, 32, 18, 0, 1, 0x1000}, {"IQ4_XS", 23, 256, 136, 0, 1, 0},
	{"Q4_1", 3, 32, 20, 0, 2, 0x2000}, {"Q5_1", 7, 32, 24, 0, 2, 0x1800}, {"MXFP4", 39, 32, 17, 0, 0, 0},
	{"Q2_K", 10, 256, 84, 80, 2, 0x1000},
}

// The types that most tests use.
var (
	F32 = Type{"F32", 0, 1, 4, 0, 0, 0}
	Q8  = Type{"Q8_0", 8, 32, 34, 0, 1, 0x1000}
)

// The special tokens. The 256 bytes follow them, and then the letters and some words.
const (
	BeginOfText = 1
	StartOfTurn = 3
	EndOfTurn   = 4
)

// Template is a chat template with tools, in the style of Hermes.
const Template = `{%- if tools %}<|im_start|>system
{% for tool in tools %}{{ tool | tojson }}
{% endfor %}<|im_end|>
{% endif %}
{%- for m in messages %}<|im_start|>{{ m.role }}
{{ m.content or '' }}
{%- for call in m.tool_calls or [] %}<tool_call>{"name": "{{ call.function.name }}", "arguments": {{ call.function.arguments | tojson }}}</tool_call>{% endfor %}<|im_end|>
{% endfor %}
{%- if add_generation_prompt %}<|im_start|>assistant
{% endif %}`

// Config describes a model. The zero value is a Llama of four layers in Q8_0.
type Config struct {
	// Architecture is "llama", "gemma3", which has a sliding window, or "qwen3moe", which has experts.
	// Any other gets a Llama's tensors.
	Architecture string
	Type         Type
	Layers       int
	Seed         uint64
	Template     string
}

const (
	width, headSize, heads, keyHeads, hidden = 256, 64, 4, 2, 512
	experts, alignment                       = 4, 32
)

// Write returns the path of a new file named tiny.gguf.
func Write(t testing.TB, c Config) string {
	t.Helper()
	c.Architecture, c.Type, c.Layers = cmp.Or(c.Architecture, "llama"), cmp.Or(c.Type, Q8), cmp.Or(c.Layers, 4)
	w := &writer{random: rand.New(rand.NewPCG(c.Seed, 1))}
	w.key("general.architecture", c.Architecture)
	number := func(name string, value any) { w.key(c.Architecture+"."+name, value) }
	number("block_count", uint32(c.Layers))
	number("context_length", uint32(8192))
	number("embedding_length", uint32(width))
	number("feed_forward_length", uint32(hidden))
	number("attention.head_count", uint32(heads))
	number("attention.head_count_kv", uint32(keyHeads))
	number("attention.layer_norm_rms_epsilon", float32(1e-5))
	switch c.Architecture {
	case "gemma3":
		number("attention.sliding_window", uint32(40))
	case "qwen3moe":
		number("expert_count", uint32(experts))
		number("expert_used_count", uint32(2))
		number("expert_feed_forward_length", uint32(hidden))
	}
	if c.Template != "" {
		w.key("tokenizer.chat_template", c.Template)
	}
	vocabulary := w.vocabulary()
	w.tensor("token_embd", c.Type, width, vocabulary)
	w.tensor("output", c.Type, width, vocabulary)
	w.norm("output_norm", width)
	for layer := range c.Layers {
		w.layer(fmt.Sprintf("blk.%d.", layer), c)
	}
	path := filepath.Join(t.TempDir(), "tiny.gguf")
	if err := os.WriteFile(path, w.file(), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func (w *writer) vocabulary() int {
	const normal, unknown, control, oneByte = 1, 2, 3, 6
	tokens, kinds := []string{"<unk>", "<s>", "</s>", "<|im_start|>", "<|im_end|>"}, []int32{unknown, control, control, control, control}
	for b := range 256 {
		tokens, kinds = append(tokens, fmt.Sprintf("<0x%02X>", b)), append(kinds, oneByte)
	}
	for _, letter := range "▁abcdefghijklmnopqrstuvwxyz" {
		tokens, kinds = append(tokens, string(letter)), append(kinds, normal)
	}
	tokens, kinds = append(tokens, "th", "the", "▁the"), append(kinds, normal, normal, normal)
	w.key("tokenizer.ggml.model", "llama")
	w.key("tokenizer.ggml.tokens", tokens)
	w.key("tokenizer.ggml.token_type", kinds)
	w.key("tokenizer.ggml.eos_token_id", uint32(EndOfTurn))
	return len(tokens)
}

func (w *writer) layer(prefix string, c Config) {
	w.norm(prefix+"attn_norm", width)
	w.norm(prefix+"ffn_norm", width)
	w.tensor(prefix+"attn_q", c.Type, width, heads*headSize)
	w.tensor(prefix+"attn_k", c.Type, width, keyHeads*headSize)
	w.tensor(prefix+"attn_v", c.Type, width, keyHeads*headSize)
	w.tensor(prefix+"attn_output", c.Type, heads*headSize, width)
	if c.Architecture == "gemma3" || c.Architecture == "qwen3moe" {
		w.norm(prefix+"attn_q_norm", headSize)
		w.norm(prefix+"attn_k_norm", headSize)
	}
	if c.Architecture == "gemma3" {
		w.norm(prefix+"post_attention_norm", width)
		w.norm(prefix+"post_ffw_norm", width)
	}
	suffix, count := "", 1
	if c.Architecture == "qwen3moe" {
		suffix, count = "_exps", experts
		w.tensor(prefix+"ffn_gate_inp", F32, width, experts)
	}
	w.tensor(prefix+"ffn_gate"+suffix, c.Type, width, hidden, count)
	w.tensor(prefix+"ffn_up"+suffix, c.Type, width, hidden, count)
	w.tensor(prefix+"ffn_down"+suffix, c.Type, hidden, width, count)
}

type writer struct {
	random                *rand.Rand
	keys, tensors, data   []byte
	keyCount, tensorCount uint64
}

func put(dst []byte, values ...any) []byte {
	for _, value := range values {
		if text, ok := value.(string); ok {
			dst = append(put(dst, uint64(len(text))), text...)
		} else {
			dst, _ = binary.Append(dst, binary.LittleEndian, value) // all have a fixed size
		}
	}
	return dst
}

func pad(data []byte) []byte { return append(data, make([]byte, -len(data)&(alignment-1))...) }

func (w *writer) key(name string, value any) {
	const u32, i32, f32, text, array = uint32(4), uint32(5), uint32(6), uint32(8), uint32(9)
	w.keyCount++
	switch v := value.(type) {
	case uint32:
		w.keys = put(w.keys, name, u32, v)
	case float32:
		w.keys = put(w.keys, name, f32, v)
	case string:
		w.keys = put(w.keys, name, text, v)
	case []int32:
		w.keys = put(w.keys, name, array, i32, uint64(len(v)), v)
	case []string:
		w.keys = put(w.keys, name, array, text, uint64(len(v)))
		for _, each := range v {
			w.keys = put(w.keys, each)
		}
	}
}

// declare returns how many blocks the tensor has.
func (w *writer) declare(name string, t Type, sizes ...int) int {
	w.tensorCount++
	w.data, w.tensors = pad(w.data), put(w.tensors, name+".weight", uint32(len(sizes)))
	weights := 1
	for _, size := range sizes {
		w.tensors, weights = put(w.tensors, uint64(size)), weights*size
	}
	w.tensors = put(w.tensors, uint32(t.id), uint64(len(w.data)))
	return weights / t.weights
}

func (w *writer) norm(name string, size int) {
	for range w.declare(name, F32, size) {
		w.data = put(w.data, 0.5+w.random.Float32())
	}
}

func (w *writer) tensor(name string, t Type, sizes ...int) {
	le := binary.LittleEndian
	for range w.declare(name, t, sizes...) {
		weight := math.Float32bits((w.random.Float32() - 0.5) / 8)
		switch t.Name {
		case "F32":
			w.data = le.AppendUint32(w.data, weight)
		case "BF16":
			w.data = le.AppendUint16(w.data, uint16(weight>>16))
		case "F16":
			w.data = le.AppendUint16(w.data, uint16(weight>>16)&0x8000|0x2000+uint16(w.random.IntN(0xc00)))
		default:
			w.block(t)
		}
	}
}

func (w *writer) block(t Type) {
	start := len(w.data)
	for range t.size {
		w.data = append(w.data, byte(w.random.Uint32()))
	}
	// The sign makes the weights' mean zero. A second scale is for the mins, which cancel the codes' mean.
	sign := uint16(w.random.IntN(2)) << 15
	for i := range t.scaleCount {
		binary.LittleEndian.PutUint16(w.data[start+t.scalesAt+2*i:], sign|t.scale+uint16(w.random.IntN(0x400)+i*0xc00))
	}
	switch t.Name {
	case "Q4_1", "Q5_1": // their mins are added
		w.data[start+3] ^= 0x80
	case "MXFP4":
		w.data[start] = byte(120 + w.random.IntN(2))
	}
}

func (w *writer) file() []byte {
	head := put([]byte("GGUF"), uint32(3), w.tensorCount, w.keyCount, w.keys, w.tensors)
	return append(pad(head), pad(w.data)...)
}
