package baton

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/process"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
)

// tradeEvery is how often a gateway with no directory compares its controls with another's.
const tradeEvery = 400 * time.Millisecond

// recallControls has the gateway obey the cordons and shares that were saved in its folder, until it hears of newer ones.
func (g *Gateway) recallControls() {
	if g.follower.File != nil {
		view, _ := g.readView() // hostGuests reports the error
		if g.config.URL != "" { // or it cannot tell its own files
			g.follower.RecallMoved(g.follower.File.LoadMoved())
		}
		g.follower.Offer(g.follower.File.Load())
		g.follower.Offer(view.Controls)
	}
}

func (g *Gateway) newFollower() *control.Follower {
	config := g.process.Config
	follower := &control.Follower{Logger: config.Logger, Obey: func(controls control.Controls) {
		g.process.Node.Do(func(now clock.Time) { g.obey(controls, now) })
	}}
	if clerk, ok := config.Directory.(directory.Clerk); ok && g.config.Folder != "" {
		self := fmt.Sprintf("%q %q %x", config.Host, g.config.URL, g.config.CursorSecret)
		follower.File = control.NewFile(g.config.Folder, clerk.Location(), self, config.Logger)
	}
	return follower
}

// followControls has the gateway obey the directory's cordons and shares, and returns once it knows them.
func (g *Gateway) followControls(ctx context.Context) error {
	store, ok := g.process.Config.Directory.(directory.ControlStore)
	if !ok {
		return nil
	}
	n := g.process.Node
	known, setKnown := context.WithCancel(n.Context())
	defer setKnown()
	cordoned, announced := false, true
	go g.follower.Follow(n.Context(), store, func(controls control.Controls) {
		defer setKnown()
		if cordoned != g.isAt(controls.Cordoned) || !announced { // other gateways must not hand it their streams
			cordoned = g.isAt(controls.Cordoned)
			announced = g.publish(n.Context(), func(info *roster.Info) { info.Draining = cordoned }) == nil
		}
	})
	return g.process.Await(ctx, known)
}

// keepTradingControls stands in for the directory while that does not answer, until the gateway stops.
func (g *Gateway) keepTradingControls() {
	for n, ticks := g.process.Node, time.Tick(tradeEvery); ; {
		select {
		case <-n.Context().Done():
			return
		case <-ticks:
		}
		if n.Stats().OnJuryFor == 0 {
			continue
		}
		if others := g.otherGateways(); len(others) > 0 {
			go g.tradeControls(others[rand.IntN(len(others))])
		}
	}
}

func (g *Gateway) tradeControls(other directory.Record) {
	question := control.Question{Controls: g.follower.Offer(control.Controls{})}
	if answer, err := control.Ask(g.process.Node.Context(), g.process.Config.Transport, other, question); err == nil {
		g.follower.Offer(answer.Controls)
	}
}

func (g *Gateway) otherGateways() []directory.Record {
	own := g.Name()
	return slices.DeleteFunc(g.View(), func(record directory.Record) bool {
		return record.Name == own || !strings.HasPrefix(record.Name, roster.GatewayPrefix)
	})
}

func (g *Gateway) isAt(places func(host, zone string) bool) bool {
	return places(g.process.Config.Host, g.process.Config.Zone)
}

// obey needs the node's lock. A gateway that is cordoned itself does all of a drain but leave.
func (g *Gateway) obey(controls control.Controls, now clock.Time) {
	g.controls = controls
	g.owner.SetCordons(controls.Cordoned, now)
	switch n, cordoned := g.process.Node, g.isAt(controls.Cordoned); {
	case g.process.Draining.Load() || cordoned == g.draining:
	case cordoned && g.started.Load() && g.successorsAreNew(now):
		go g.onceSuccessorsAreKnown(func() { n.Do(g.beginCordon) })
	case cordoned:
		g.beginCordon(now)
	default:
		g.draining, g.handedAt, g.handOffEnd = false, 0, 0
		g.owner.Relay.SetDraining(false)
	}
}

// beginCordon does nothing if the cordon was lifted, or a drain began, while it waited.
func (g *Gateway) beginCordon(now clock.Time) {
	if n := g.process.Node; !g.draining && g.isAt(g.controls.Cordoned) {
		g.beginDrain(now)
		go n.Until(n.Context(), g.handOffForCordon)
	}
}

// handOffForCordon reports whether it has no more to do.
func (g *Gateway) handOffForCordon(now clock.Time) bool {
	if !g.draining || g.process.Draining.Load() {
		return true
	}
	g.handOff(now)
	return g.streams() == 0 && g.handOffEnd == 0
}

// censusAnswer is the part of an answer to a [control.Question] that stages give too.
func censusAnswer(p *process.Process, info roster.Info) (answer control.Answer) {
	answer.Self = directory.Record{Name: p.Node.Name(), Meta: info.Encode()}
	answer.Peers, answer.Quiet = p.Node.LinkedJurors()
	return answer
}

func (g *Gateway) answerCensus(argument string) ([]byte, error) {
	var question control.Question
	if err := json.Unmarshal([]byte(argument), &question); err != nil {
		return nil, err
	}
	answer := censusAnswer(&g.process, g.process.Info)
	answer.Controls = g.follower.Offer(question.Controls)
	split := g.MayBeSplit()
	for _, record := range g.View() {
		if isGuest := record.Epoch.Number == 0; isGuest || split {
			answer.Quiet = append(answer.Quiet, directory.Record{Name: record.Name, Address: record.Address, Instance: record.Instance})
		}
	}
	answer.Lapsed = slices.DeleteFunc(g.process.Node.Lapsed(), func(record directory.Record) bool {
		info, _ := roster.Decode(record)
		return !question.Has(info.Host, info.Zone)
	})
	if question.Stages {
		answer.Usable, answer.Untried = g.usableStages()
	}
	g.process.Node.Inspect(func(clock.Time) { answer.Work = g.workAt(question.Place) })
	return json.Marshal(answer)
}

// ExpectRequests keeps a cordon from being confirmed for some time from now. A server calls it when it passes
// a load balancer's check, since requests keep coming until the balancer has checked again.
func (g *Gateway) ExpectRequests(within time.Duration) {
	g.expectedUntil.Store(int64(clock.Now() + within))
}

// mayGetRequests needs the node's lock.
func (g *Gateway) mayGetRequests() bool {
	return !g.draining || int64(clock.Now()) < g.expectedUntil.Load()
}

// workAt needs the node's lock.
func (g *Gateway) workAt(place control.Place) (work control.Work) {
	work.Streams, work.Copies = g.owner.WorkAt(place.Has)
	if g.isAt(place.Has) {
		work.Streams = max(g.streams(), int(g.replying.Load())) + int(g.arriving.Load())
	}
	if !g.controls.Cordoned(place.Host, place.Zone) || g.isAt(place.Has) && g.mayGetRequests() {
		work.Open = 1
	}
	return work
}

// Controls returns the cordons and shares that the gateway obeys, in the JSON of `baton status`.
func (g *Gateway) Controls() []byte {
	var controls control.Controls
	g.process.Node.Inspect(func(clock.Time) { controls = g.controls })
	encoded, _ := json.Marshal(control.Controls{Serial: controls.Serial, Cordons: controls.Cordons, Shares: controls.Shares}) // plain fields cannot fail
	return encoded
}

// Share is what `baton share` has set for a gateway's model version.
type Share struct {
	// Serial rises with each change, so the highest among the version's gateways is the newest. It is 0 before the first.
	Serial int64
	// Percent is the version's part of its model's conversations, if Set.
	Percent float64
	Set     bool
	// Ranges says which conversations those are, in the JSON that /pulse has. It may be empty.
	Ranges string
}

// share needs the node's lock.
func (g *Gateway) share() Share {
	percent, set := g.controls.Shares[g.fingerprint]
	return Share{g.controls.Serial, percent, set, g.controls.Ranges[g.fingerprint].String()}
}
