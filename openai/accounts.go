package openai

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"fernhollow.example/baton"
)

// account is an API key as the server knows it. It is never changed: a new set of keys has new
// accounts, which take over the tallies and the counters of the old.
type account struct {
	// client stands for the key, and is the same at every gateway.
	client string
	name   string
	weight float64
	tier   baton.Tier
	// alone means that there is no other key to keep room for.
	alone bool
	// revoked means that the key is no longer listed, and may only resume what was accepted.
	revoked bool
	// unknown means that it is revoked, and that its settings are forgotten too.
	unknown bool
	*tally
	*counters
}

func newAccount(key Key, tally *tally) *account {
	digest := key.digest()
	client := hex.EncodeToString(digest[:])
	return &account{
		client: client, name: cmp.Or(key.Name, "key-"+client[:8]), weight: cmp.Or(key.Weight, 1), tally: tally,
		counters: new(counters), tier: key.Tier,
	}
}

// tally stands for a key in what it holds.
type tally struct {
	parsing parsing
	// listed ends when the key is removed.
	listed context.Context
	unlist context.CancelFunc
}

// counters are shared by the keys of one name, so that they do not fall when a key is replaced.
type counters struct {
	live                               atomic.Int64
	accepted, refused                  atomic.Uint64
	promptTokens, cachedTokens, tokens atomic.Uint64
}

func newTally() *tally {
	t := &tally{parsing: newParsing()}
	t.listed, t.unlist = context.WithCancel(context.Background())
	return t
}

// accounts are found by their key's digest, so the time of a lookup says nothing about any key.
type accounts map[[sha256.Size]byte]*account

// SetKeys replaces the keys that may use /v1. Requests under way go on, and may be resumed. There must be
// at least one key, so that a mistake cannot open the server to everyone.
func (s *Server) SetKeys(keys []Key) error {
	if len(keys) == 0 {
		return errors.New("API keys: there are none")
	}
	for i, key := range keys {
		if err := key.check(); err != nil {
			return fmt.Errorf("API keys: key %d %w", i+1, err)
		}
	}
	s.access.set(keys)
	return nil
}

// set replaces the keys. With none, nobody gets in. Each unchanged secret stays as it is, if it is listed now.
func (a *access) set(keys []Key, unchanged ...string) {
	old, fresh := *a.accounts.Load(), accounts{}
	for _, secret := range unchanged {
		if earlier := old[Key{Secret: secret}.digest()]; earlier != nil {
			keys = append(keys, Key{secret, earlier.name, earlier.weight, earlier.tier})
		}
	}
	for _, key := range keys {
		digest, next := key.digest(), newAccount(key, nil)
		next.alone = len(keys) == 1
		if earlier := old[digest]; earlier != nil {
			next.tally = earlier.tally
		} else {
			next.tally = newTally()
		}
		fresh[digest] = next
	}
	fresh.takeCounters(old)
	a.earlier.Store(&old)
	a.accounts.Store(&fresh)
	for digest, earlier := range old {
		if fresh[digest] == nil {
			earlier.unlist()
		}
	}
}

// takeCounters gives each name the counters that it had. A new name gets those of a name that it replaces.
func (fresh accounts) takeCounters(old accounts) {
	unclaimed, byName := map[string]*counters{}, map[string]*counters{}
	for _, earlier := range old {
		unclaimed[earlier.name] = earlier.counters
	}
	claim := func(name, from string) {
		if byName[name] == nil {
			byName[name] = unclaimed[from]
			delete(unclaimed, from)
		}
	}
	for _, next := range fresh {
		claim(next.name, next.name)
	}
	for digest, next := range fresh {
		if earlier := old[digest]; earlier != nil {
			claim(next.name, earlier.name)
		}
	}
	for _, next := range fresh {
		next.counters = cmp.Or(byName[next.name], next.counters)
		byName[next.name] = next.counters
	}
}

// KeyStats are the figures of the keys with one name. With no keys, the name is "anonymous".
type KeyStats struct {
	Name   string
	Weight float64
	// Live counts accepted requests that have not ended. Refused counts answers of 429 and 503.
	Live              int
	Accepted, Refused uint64
	// These grow when a request ends. A resume adds only its new Tokens.
	PromptTokens, CachedTokens, Tokens uint64
}

// keyStats leaves out names that have never been used, since there may be thousands.
func (a *access) keyStats() []KeyStats {
	byName := map[string]KeyStats{}
	for _, account := range append(slices.Collect(maps.Values(*a.accounts.Load())), a.anonymous) {
		accepted, refused := account.accepted.Load(), account.refused.Load()
		if accepted+refused == 0 {
			continue
		}
		byName[account.name] = KeyStats{
			Name: account.name, Weight: byName[account.name].Weight + account.weight, Live: int(account.live.Load()),
			Accepted: accepted, Refused: refused,
			PromptTokens: account.promptTokens.Load(), CachedTokens: account.cachedTokens.Load(), Tokens: account.tokens.Load(),
		}
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b KeyStats) int { return cmp.Compare(a.Name, b.Name) })
}
