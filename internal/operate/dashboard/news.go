package dashboard

import (
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/operate/chronicle"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/wire"
)

// This file is what gateways tell each other.

const (
	topicNews = "news"
	// noSuchTopic is in the answer of a gateway that has no live page, or an older one.
	noSuchTopic = "knows nothing of"
	// noNews is the last revision that there can be.
	noNews = "18446744073709551615"
	// newsTimeout is how long a frozen gateway may hold the page up.
	newsTimeout = time.Second
	// gossipSeconds is how often a gateway asks one other while nobody looks, so that what a
	// gateway saw outlives it.
	gossipSeconds = 5
	// While somebody looks, fullTellers are asked for all that they know. The rest would mostly repeat that, so their
	// question starts with onlyOwn, and they tell only what they saw themselves.
	fullTellers, onlyOwn = 3, "own "
)

type news struct {
	Now       time.Time         `json:"now"`
	Condition condition         `json:"condition"`
	Past      chronicle.Excerpt `json:"past"`
}

// News is a gateway's OnNews hook.
func (d *Dashboard) News(since string) ([]byte, error) {
	since, own := strings.CutPrefix(since, onlyOwn)
	revision, err := strconv.ParseUint(since, 10, 64)
	if err != nil {
		return nil, err
	}
	told := news{Now: time.Now(), Condition: d.condition()}
	if own && d.started.Load() {
		told.Past = d.chronicle.SeenBy(d.config.Gateway.Name(), revision)
	} else {
		told.Past = d.chronicle.Since(revision)
	}
	return json.Marshal(told)
}

// ask merges another gateway's chronicle into this one's, and returns its condition, or nil if it does not answer.
func (d *Dashboard) ask(ctx context.Context, other listing, full bool) *condition {
	ctx, cancel := context.WithTimeout(ctx, newsTimeout)
	defer cancel()
	question := strconv.FormatUint(other.heard, 10)
	if info, _ := roster.Decode(other.Record); !full && info.Protocol == wire.Protocol { // older ones take only a number
		question = onlyOwn + strconv.FormatUint(other.heardOwn, 10)
	}
	var told news
	body, err := node.AskJuror(ctx, d.config.Node.Transport, other.Record, topicNews, question)
	if err != nil && strings.Contains(err.Error(), noSuchTopic) {
		return &condition{Unknown: true}
	}
	if err == nil {
		err = json.Unmarshal(body, &told)
	}
	if err != nil {
		d.config.Node.Logger.Debug("no news from a gateway", "name", other.Name, "error", err)
		return nil
	}
	d.chronicle.Merge(told.Past, time.Now())
	d.view.update(other.Record, func(listed *listing) {
		if listed.heardOwn = told.Past.Revision; full {
			listed.heard = told.Past.Revision
		}
	})
	clockLag := time.Since(told.Now).Round(time.Second)
	for i := range told.Condition.Seconds {
		told.Condition.Seconds[i].At += clockLag.Milliseconds()
	}
	return &told.Condition
}

// askAll returns the condition of each gateway by name, this one included.
func (d *Dashboard) askAll(ctx context.Context) map[string]*condition {
	name := d.config.Gateway.Name()
	others := d.view.gatewaysBesides(name)
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	answers := make([]*condition, len(others))
	var asking sync.WaitGroup
	for i, other := range others {
		asking.Go(func() { answers[i] = d.ask(ctx, other, i < fullTellers) })
	}
	asking.Wait()
	own := d.condition()
	conditions := map[string]*condition{name: &own}
	for i, other := range others {
		conditions[other.Name] = answers[i]
	}
	return conditions
}

// keepInTouch follows the other gateways while nobody looks. It costs a gateway the same in a fleet of any size, and the directory nothing.
func (d *Dashboard) keepInTouch(ctx context.Context) {
	go d.watchGateways(ctx)
	round := 0
	repeat(ctx, time.Second, func() {
		others := d.view.gatewaysBesides(d.config.Gateway.Name())
		if len(others) == 0 {
			return
		}
		if round%gossipSeconds == 0 {
			go d.ask(ctx, others[rand.IntN(len(others))], true)
		}
		round++
	})
}

// watchGateways dates the others' crashes while the directory cannot.
func (d *Dashboard) watchGateways(ctx context.Context) {
	repeat(ctx, time.Second, func() {
		stats := d.config.Gateway.Stats().Node
		d.callRing(ctx, stats.OnJuryFor > 0 || stats.LeaseLeft <= 0)
	})
}

// callRing calls the next gateways by name until one answers, so that each has one caller, and any that were silent.
func (d *Dashboard) callRing(ctx context.Context, inOutage bool) {
	own := d.config.Gateway.Name()
	others := d.view.gatewaysBesides(own)
	slices.SortFunc(others, func(a, b listing) int { return strings.Compare(a.Name, b.Name) })
	next, _ := slices.BinarySearchFunc(others, own, func(l listing, name string) int { return strings.Compare(l.Name, name) })
	var calling sync.WaitGroup
	defer calling.Wait()
	for _, other := range slices.Concat(others[next:], others[:next]) {
		if !other.silentSince.IsZero() {
			calling.Go(func() { d.call(ctx, other) })
		} else if inOutage {
			inOutage = !d.call(ctx, other)
		}
	}
}

// call notes and reports whether a gateway answers.
func (d *Dashboard) call(ctx context.Context, other listing) (answers bool) {
	ctx, cancel := context.WithTimeout(ctx, newsTimeout)
	defer cancel()
	askedAt := time.Now()
	_, err := node.AskJuror(ctx, d.config.Node.Transport, other.Record, topicNews, noNews)
	answers = err == nil || strings.Contains(err.Error(), noSuchTopic)
	d.view.update(other.Record, func(listed *listing) {
		if listed.silentSince = cmp.Or(listed.silentSince, askedAt); answers {
			listed.silentSince = time.Time{}
		}
	})
	return answers
}
