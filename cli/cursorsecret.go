package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"fernhollow.example/baton/internal/sys/wholefile"
)

const (
	cursorPurpose = "cursors"
	// secretPatience is long, since a gateway that takes a slow disk for a hung one signs no cursor until it restarts.
	secretPatience = 10 * time.Second
)

// cursorSecrets returns what the gateway signs cursors with, and what else it accepts. A cluster with no
// key is all on one machine, so its gateways keep a secret in the history folder, which they share by default.
func (c *gatewayCommand) cursorSecrets(historyDir string, logger *slog.Logger) (secret, accepted []byte, err error) {
	clusterKey, err := c.loadKey()
	switch {
	case err != nil:
		return nil, nil, err
	case clusterKey != nil && clusterKey.Accepted() != nil:
		return clusterKey.Derive(cursorPurpose), clusterKey.Accepted().Derive(cursorPurpose), nil
	case clusterKey != nil:
		return clusterKey.Derive(cursorPurpose), nil, nil
	case c.APIKeys == "":
		return []byte("every client is on this machine, and trusted"), nil, nil
	}
	secret, err = sharedSecretWithin(secretPatience, filepath.Join(historyDir, "cursor-secret"))
	if err != nil {
		// A full or hung disk must not keep a gateway from serving.
		logger.Warn("cursors are not signed, so resumes count as new requests; give the cluster a --key", "error", err)
	}
	return secret, nil, nil
}

func sharedSecretWithin(patience time.Duration, path string) ([]byte, error) {
	var secret []byte
	done := make(chan error, 1)
	go func() {
		var err error
		secret, err = sharedSecret(path)
		done <- err
	}()
	select {
	case err := <-done:
		return secret, err
	case <-time.After(patience):
		return nil, fmt.Errorf("the disk of %s has not answered for %v", path, patience)
	}
}

// sharedSecret reads a file, which the first process to come fills with random text.
func sharedSecret(path string) ([]byte, error) {
	secret, err := os.ReadFile(path)
	if err == nil && len(secret) == 0 {
		return nil, fmt.Errorf("%s is empty; delete it", path)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return secret, err
	}
	draft := path + "." + rand.Text()
	defer os.Remove(draft)
	err = wholefile.Replace(draft, draft+".new", []byte(rand.Text()))
	if err == nil {
		err = os.Link(draft, path) // Unlike a rename, this cannot replace a secret that is in use.
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return os.ReadFile(path)
}
