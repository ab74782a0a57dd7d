package hub

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	reportEvery = 5 * time.Second
	lockPoll    = 100 * time.Millisecond
)

// install makes path a link to a blob in a repository's folder, which it downloads unless it is there.
func (c Client) install(ctx context.Context, address string, b blob, folder, path string) error {
	stored := filepath.Join(folder, "blobs", b.Digest)
	lockPath := filepath.Join(c.Cache, ".locks", filepath.Base(folder), b.Digest+".lock")
	for _, file := range []string{stored, lockPath, path} {
		if err := os.MkdirAll(filepath.Dir(file), 0o755); err != nil {
			return err
		}
	}
	held, err := lock(ctx, lockPath) // a machine's stages start together, and one download serves all
	if err != nil {
		return err
	}
	defer held.Close()
	if _, err := os.Stat(stored); err != nil {
		if err := c.download(ctx, address, b, stored); err != nil {
			return err
		}
	}
	target, err := filepath.Rel(filepath.Dir(path), stored)
	if err == nil {
		err = os.Symlink(target, path)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func lock(ctx context.Context, path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o664)
	if err != nil {
		return nil, err
	}
	for {
		if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return file, nil
		}
		if !errors.Is(err, syscall.EWOULDBLOCK) || ctx.Err() != nil {
			file.Close()
			return nil, cmp.Or(ctx.Err(), err)
		}
		time.Sleep(lockPoll)
	}
}

// download goes on from where an earlier one stopped, and tries again for as long as each try adds something.
func (c Client) download(ctx context.Context, address string, b blob, stored string) error {
	file, err := os.OpenFile(stored+".incomplete", os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	have, err := file.Seek(0, io.SeekEnd)
	for furthest := have; err == nil && have < b.Size; furthest = have {
		if have, err = c.extend(ctx, address, b.Size, file, have); have > furthest && ctx.Err() == nil {
			err = nil
		} else if err == nil {
			err = io.ErrUnexpectedEOF
		}
	}
	if err != nil {
		return err
	}
	hash := sha256.New()
	if _, err := io.Copy(hash, io.NewSectionReader(file, 0, have)); err != nil {
		return err
	}
	if hex.EncodeToString(hash.Sum(nil)) != b.Digest {
		return cmp.Or(os.Remove(file.Name()), errors.New("it arrived damaged, and was removed; try again"))
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return os.Rename(file.Name(), stored)
}

// extend appends what one request brings to a file that has some bytes, and returns its new length.
func (c Client) extend(ctx context.Context, address string, size int64, file *os.File, have int64) (int64, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(patience, func() { cancel(fmt.Errorf("the Hub has sent nothing for %v", patience)) })
	defer stall.Stop()
	response, err := c.ask(ctx, http.MethodGet, address, have)
	if err != nil {
		return have, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK && have > 0 { // the server takes no ranges
		if err := file.Truncate(0); err != nil {
			return have, err
		}
		have = 0
	}
	for reported := (time.Time{}); have < size; {
		if time.Since(reported) > reportEvery {
			fmt.Fprintf(c.Progress, "Downloading %s: %s of %s\n", filepath.Base(address), humanize.Bytes(uint64(have)), humanize.Bytes(uint64(size)))
			reported = time.Now()
		}
		n, err := io.CopyN(file, response.Body, min(size-have, 256<<10))
		if have += n; err != nil {
			return have, err
		}
		stall.Reset(patience)
	}
	return have, nil
}
