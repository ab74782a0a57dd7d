package cli

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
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

func TestAHungDiskDoesNotHoldUpTheStartForACursorSecret(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cursor-secret")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	thaw := time.AfterFunc(5*time.Second, func() { _ = os.WriteFile(path, []byte("late"), 0o600) })
	defer thaw.Stop()
	if _, err := sharedSecretWithin(time.Millisecond, path); err == nil {
		t.Error("it waited for the disk")
	}
}
