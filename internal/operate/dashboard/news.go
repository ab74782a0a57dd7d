package dashboard

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/operate/chronicle"
	"fernhollow.example/baton/internal/roster"
)

// This file is what gateways tell each other.

const (
	topicNews = "news"
	// noSuchTopic is in the answer of a gateway that has no live page, or an older one.
	noSuchTopic = "knows nothing of"
	// newsTimeout is how long a frozen gateway may hold the page up.
	newsTimeout = time.Second
	// gossipSeconds is how often a gateway asks one other while nobody looks, so that what a
	// gateway saw outlives it.
	gossipSeconds = 5
)

type news struct {
	Now       time.Time         `json:"now"`
	Condition condition         `json:"condition"`
	Past      chronicle.Excerpt `json:"past"`
}

// News is a gateway's OnNews hook.
func (d *Dashboard) News(since string) ([]byte, error) {
	revision, err := strconv.ParseUint(since, 10, 64)
	if err != nil {
		return nil, err
	}
	return json.Marshal(news{Now: time.Now(), Condition: d.condition(), Past: d.chronicle.Since(revision)})
}

// ask merges another gateway's chronicle into this one's, and returns its condition, or nil if it does not answer.
func (d *Dashboard) ask(ctx context.Context, other listing) *condition {
	ctx, cancel := context.WithTimeout(ctx, newsTimeout)
	defer cancel()
	var told news
	body, err := node.Ask(ctx, d.config.Node.Transport, other.Record, topicNews, strconv.FormatUint(other.heard, 10))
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
	d.view.update(other.Record, func(listed *listing) { listed.heard = told.Past.Revision })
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
	answers := make([]*condition, len(others))
	var asking sync.WaitGroup
	for i, other := range others {
		asking.Go(func() { answers[i] = d.ask(ctx, other) })
	}
	asking.Wait()
	own := d.condition()
	conditions := map[string]*condition{name: &own}
	for i, other := range others {
		conditions[other.Name] = answers[i]
	}
	return conditions
}

// keepInTouch follows the other gateways while nobody looks.
func (d *Dashboard) keepInTouch(ctx context.Context) {
	round := 0
	repeat(ctx, time.Second, func() {
		others := d.view.gatewaysBesides(d.config.Gateway.Name())
		if len(others) == 0 {
			return
		}
		d.readGatewayLoads(ctx)
		if round%gossipSeconds == 0 {
			go d.ask(ctx, others[rand.IntN(len(others))])
		}
		round++
	})
}

// readGatewayLoads learns how many streams each gateway has, which is what its death would cost.
func (d *Dashboard) readGatewayLoads(ctx context.Context) {
	entries, _ := d.config.Node.Directory.List(ctx, roster.GatewayPrefix) // the last loads do until the next try
	for _, entry := range entries {
		d.view.update(entry.Record, func(listed *listing) { listed.Load = entry.Load })
	}
}
