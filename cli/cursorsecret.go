package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"fernhollow.example/baton/internal/sys/wholefile"
)

const cursorPurpose = "cursors"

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
	secret, err = sharedSecret(filepath.Join(historyDir, "cursor-secret"))
	if err != nil {
		// A full disk must not keep a gateway from serving.
		logger.Warn("cursors are not signed, so resumes count as new requests; give the cluster a --key", "error", err)
	}
	return secret, nil, nil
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
