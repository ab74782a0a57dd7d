package proxy

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton/internal/base/shares"
	"fernhollow.example/baton/internal/http/bearer"
	"fernhollow.example/baton/internal/http/resume"
)

const (
	// goodKeyTime is how long a key counts as good without asking. Gateways still check each request.
	goodKeyTime = 10 * time.Second
	maxGoodKeys = 1 << 16
)

// keyDigest stands for a request's API key.
type keyDigest [sha256.Size]byte

func holderOf(header http.Header) shares.Holder[keyDigest] {
	key := bearer.Token(header)
	return shares.Holder[keyDigest]{Key: sha256.Sum256([]byte(key)), Weight: 1, Alone: key == ""}
}

// keyCheck learns from the gateways which API keys are good, since the proxy has no list.
type keyCheck struct {
	gateways *resume.Pool

	mu    sync.Mutex
	good  map[keyDigest]bool
	since time.Time
}

// check returns nil if the gateways of some model would read a request with these headers.
func (k *keyCheck) check(ctx context.Context, header http.Header) error {
	key := holderOf(header).Key
	if k.knows(key) {
		return nil
	}
	// A gateway answers 405 to a good key. Unlike /v1/models, it also does to a revoked one that may resume.
	_, errs := k.gateways.AskEach(ctx, resume.Request{Method: http.MethodGet, Path: completionsPath, Header: header})
	if slices.ContainsFunc(errs, passedKeyCheck) {
		if header.Get(resume.CursorHeader) == "" {
			k.learn(key)
		}
		return nil
	}
	// The key may be one of a model that is down, and then its client should try again.
	return errs[max(slices.IndexFunc(errs, func(err error) bool { return !isUnauthorized(err) }), 0)]
}

func passedKeyCheck(err error) bool {
	reply, answered := errors.AsType[*resume.Reply](err)
	return err == nil || answered && (reply.Status == http.StatusMethodNotAllowed || reply.Status == http.StatusNotFound)
}

func (k *keyCheck) knows(key keyDigest) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.good[key] && time.Since(k.since) < goodKeyTime
}

func (k *keyCheck) learn(key keyDigest) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if time.Since(k.since) >= goodKeyTime || len(k.good) >= maxGoodKeys {
		k.good, k.since = map[keyDigest]bool{}, time.Now()
	}
	k.good[key] = true
}
