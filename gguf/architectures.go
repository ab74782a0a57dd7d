package gguf

import (
	"fmt"
	"strings"
)

// architectures are those that `make test-gguf-architectures` proves: every cut gives the whole model's
// bits, and the whole model agrees with llama.cpp's own kernels. docs/gguf.md has the same list.
var architectures = []string{
	"afmoe", "arcee", "arctic", "baichuan", "bailingmoe", "bailingmoe2", "chatglm", "codeshell", "cohere2", "cohere2moe",
	"command-r", "dbrx", "deci", "deepseek", "dots1", "ernie4_5", "ernie4_5-moe", "exaone", "exaone-moe", "exaone4", "falcon",
	"gemma", "gemma2", "gemma3", "glm4", "glm4moe", "gpt-oss", "gpt2", "gptneox", "granite", "granitemoe", "hunyuan-dense",
	"hunyuan-moe", "internlm2", "llama", "minicpm", "minicpm3", "minimax-m2", "mistral3", "nemotron", "olmo", "olmo2", "olmoe",
	"openelm", "orion", "phi2", "phi3", "phimoe", "qwen", "qwen2", "qwen2moe", "qwen2vl", "qwen3", "qwen3moe", "qwen3vl",
	"qwen3vlmoe", "seed_oss", "smallthinker", "smollm3", "stablelm", "starcoder", "starcoder2", "xverse",
}

func unproven(architecture string) error {
	return fmt.Errorf("its architecture is %q, which is not proven to give the same answers when it is cut into stages. These are: %s",
		architecture, strings.Join(architectures, ", "))
}
