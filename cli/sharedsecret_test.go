package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnEmptyCursorSecretIsAnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cursor-secret")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := sharedSecret(path); err == nil {
		t.Error("it was taken in silence")
	}
}
