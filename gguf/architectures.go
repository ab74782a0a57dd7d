package gguf

import (
	"fmt"
	"strings"
)

// architectures are those that `make test-gguf-architectures` proves: every cut gives the whole model's
// bits, and the whole model agrees with llama.cpp's own kernels. docs/gguf.md has the same list.
var architectures = []string{
	"llama",
}

func unproven(architecture string) error {
	return fmt.Errorf("its architecture is %q, which is not proven to give the same answers when it is cut into stages. These are: %s",
		architecture, strings.Join(architectures, ", "))
}
