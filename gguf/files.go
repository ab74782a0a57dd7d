package gguf

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"fernhollow.example/baton/gguf/internal/hub"
)

// locate returns a model's name and its files, which it downloads if they are the Hub's.
func locate(ctx context.Context, given, revision string) (name string, paths []string, err error) {
	info, err := os.Stat(given)
	switch {
	case err != nil && hub.IsName(given):
		paths, err = hub.FromEnvironment().Fetch(ctx, given, revision)
		return given, paths, err
	case errors.Is(err, os.ErrNotExist):
		return "", nil, errors.New("there is no such file, and a name on the Hub looks like ORG/REPO or ORG/REPO:Q8_0")
	case err != nil:
		return "", nil, err
	case !info.Mode().IsRegular():
		return "", nil, errors.New("it is not a file. Give a GGUF file; llama.cpp's convert_hf_to_gguf.py makes one from a folder of safetensors")
	case revision != "":
		return "", nil, errors.New("--revision is only for a name on the Hub")
	}
	stem, paths := hub.Parts(given)
	for _, path := range paths {
		if err := checkMagic(path); err != nil {
			return "", nil, err
		}
	}
	return filepath.Base(stem), paths, nil
}

func checkMagic(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	start, err := io.ReadAll(io.LimitReader(file, 16))
	switch {
	case err != nil:
		return err
	case strings.HasPrefix(string(start), "version http"):
		return fmt.Errorf("%s is a Git LFS pointer, and not the weights", path)
	case !strings.HasPrefix(string(start), "GGUF"):
		return fmt.Errorf("%s is not a GGUF file", path)
	}
	return nil
}

// identify returns what changes whenever a file does.
func identify(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	stat := info.Sys().(*syscall.Stat_t)
	return fmt.Sprintf("%x-%x-%x-%x", stat.Dev, stat.Ino, stat.Size, stat.Ctim.Nano()), nil
}

// digest returns the start of each file's SHA-256.
func digest(ctx context.Context, paths []string) (string, error) {
	sums := make([]string, len(paths))
	for i, path := range paths {
		sum, err := rememberedDigest(ctx, path)
		if err != nil {
			return "", err
		}
		sums[i] = sum[:16]
	}
	return strings.Join(sums, ","), nil
}

// rememberedDigest reads a file only once on each machine, since that takes a second for each GB.
func rememberedDigest(ctx context.Context, path string) (string, error) {
	before, err := identify(path)
	if err != nil {
		return "", err
	}
	cache, noCache := os.UserCacheDir()
	note := filepath.Join(cache, "baton", "digests", before)
	if sum, _ := os.ReadFile(note); noCache == nil && len(sum) == 2*sha256.Size {
		return string(sum), nil
	}
	sum, err := readDigest(ctx, path)
	if err != nil {
		return "", err
	}
	if after, _ := identify(path); after != before {
		return "", fmt.Errorf("%s is still being written", path)
	}
	if noCache == nil && os.MkdirAll(filepath.Dir(note), 0o700) == nil {
		_ = os.WriteFile(note, []byte(sum), 0o600) // without it, the next start is only slower
	}
	return sum, nil
}

func readDigest(ctx context.Context, path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return hex.EncodeToString(hash.Sum(nil)), err
}
