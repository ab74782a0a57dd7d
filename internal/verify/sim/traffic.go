package sim

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"fernhollow.example/baton/model"
)

// traffic sends the requests of one class of a workload.
type traffic struct {
	*trafficClass
	replay      *replay
	index       int
	hot, system []model.Token // prompts that its clients share
	stop        seconds
}

// user is a client of a closed loop. With no chat, each of its requests stands alone.
type user struct {
	*traffic
	number, sent int
	history      []model.Token
	turnsLeft    int
	gateway      int // of the last turn
}

func (r *replay) startTraffic(index int) {
	class := &r.file.Traffic[index]
	t := &traffic{trafficClass: class, replay: r, index: index, stop: min(cmp.Or(class.Stop, r.file.Duration), r.file.Duration)}
	streams := int(math.Ceil(float64(class.Streams) * r.scale * r.load))
	shared := t.source(streams+1, 0)
	t.hot = randomPrompt(shared, max(int(class.Prompt.Median), 1))
	if class.Chat != nil {
		t.system = randomPrompt(shared, class.Chat.SystemTokens)
	}
	for number := range streams {
		u := &user{traffic: t, number: number}
		r.at(class.Start+class.Ramp*seconds(number)/seconds(streams), u.ask)
	}
	if class.Rate > 0 {
		t.arrive(t.source(streams, 0), streams, 1, class.Start)
	}
}

// source gives each request its own random numbers, so that what happens to one never changes the next.
func (t *traffic) source(client, n int) *rand.Rand {
	return rand.New(rand.NewPCG(t.replay.seed, uint64(t.index)<<56|uint64(client)<<32|uint64(n)))
}

// arrive schedules the n-th request of an open loop, and with it the next.
func (t *traffic) arrive(arrivals *rand.Rand, client, n int, at seconds) {
	r := t.replay
	if at >= t.stop {
		return
	}
	r.at(at, func() {
		if seconds(arrivals.Float64())*t.Ramp <= at-t.Start {
			random := t.source(client, n)
			t.newCaller(t.firstPrompt(random), random, func(*caller) {}).connect()
		}
		t.arrive(arrivals, client, n+1, at+seconds(arrivals.ExpFloat64()/(t.Rate*r.scale*r.load)))
	})
}

func (t *traffic) firstPrompt(random *rand.Rand) []model.Token {
	if random.Float64() < t.SamePromptShare {
		return t.hot
	}
	return randomPrompt(random, t.Prompt.draw(random))
}

func (t *traffic) newCaller(prompt []model.Token, random *rand.Rand, ended func(*caller)) *caller {
	c := t.replay.newCaller(prompt, t.Output.draw(random), random, ended)
	c.request.Client, c.request.Weight, c.request.Tier = t.Key, t.Weight, t.Tier
	if random.Float64() < t.CancelShare {
		c.cancelAt = random.IntN(c.request.MaxTokens)
	}
	c.gateway = zipf(random, len(t.replay.fronts), t.GatewayZipf)
	return c
}

func (u *user) ask() {
	r := u.replay
	if r.elapsed() >= u.stop.duration() {
		return
	}
	random := u.source(u.number, u.sent)
	u.sent++
	goesOn := u.turnsLeft > 0
	c := u.newCaller(u.nextPrompt(random), random, func(c *caller) {
		pause := u.heard(c, random)
		if c.outcome == refused || c.outcome == failed {
			pause = seconds(0.5 + random.Float64()).duration()
		}
		r.after(pause, u.ask)
	})
	if goesOn && u.Chat.SameGateway {
		c.gateway = u.gateway
	}
	u.gateway = c.gateway
	c.connect()
}

func (u *user) nextPrompt(random *rand.Rand) []model.Token {
	switch {
	case u.Chat == nil:
		return u.firstPrompt(random)
	case u.turnsLeft == 0:
		u.turnsLeft = u.Chat.Turns.draw(random)
		return slices.Concat(u.system, u.firstPrompt(random))
	}
	return slices.Concat(u.history, randomPrompt(random, u.Chat.Message.draw(random)))
}

// heard adds a reply to the conversation, and returns how long the user thinks about it.
func (u *user) heard(c *caller, random *rand.Rand) time.Duration {
	if u.Chat == nil {
		return 0
	}
	if u.turnsLeft--; !c.accepted {
		u.turnsLeft = 0
	}
	u.history = slices.Concat(c.request.Prompt, c.request.Seen)
	return milliseconds(float64(u.Chat.ThinkMS.draw(random)))
}

func randomPrompt(random *rand.Rand, length int) []model.Token {
	prompt := make([]model.Token, length)
	for i := range prompt {
		prompt[i] = random.Uint32() % vocabulary
	}
	return prompt
}

// zipf draws an index below n, with weight 1/(index+1)^skew.
func zipf(random *rand.Rand, n int, skew float64) (chosen int) {
	total := 0.0
	for i := range n {
		weight := math.Pow(float64(i+1), -skew)
		if total += weight; random.Float64()*total < weight {
			chosen = i
		}
	}
	return chosen
}
