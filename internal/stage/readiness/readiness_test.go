package readiness

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/process"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/transport/tcp"
)

// idle is the machine of a node that only asks and answers questions.
type idle struct{ link.Handler }

func (idle) Start(*link.Table)    {}
func (idle) Stop(clock.Time)      {}
func (idle) Tick(clock.Time)      {}
func (idle) Deadline() clock.Time { return clock.Never }

// startGuest returns a process that answers every question with an error, or else with no objection.
func startGuest(t *testing.T, name string, answer error) (*process.Process, directory.Record) {
	t.Helper()
	p := new(process.Process)
	p.Config.Transport = tcp.New(tcp.Config{})
	p.Config.Directory = memory.New(time.Minute)
	var err error
	p.Node, err = node.New(node.Config{
		Directory: memory.New(time.Minute), Transport: p.Config.Transport, Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
		Load: func() int { return 0 }, MayStartAnew: func(clock.Time) bool { return true },
		Answer: func(node.Question) ([]byte, error) { return nil, answer },
	}, idle{})
	if err != nil {
		t.Fatal(err)
	}
	p.Node.Start()
	t.Cleanup(func() { p.Node.Stop(nil) })
	record, err := p.Node.Visit(name, nil, jury.Invitation{Incarnation: 1, Lease: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	return p, record
}

func TestAGuestIsReadyIfAnyOfItsHostsUsesIt(t *testing.T) {
	stage, _ := startGuest(t, "fake/r0/s0", nil)
	_, own := startGuest(t, "gateway/0", nil)
	_, foreign := startGuest(t, "gateway/1", errors.New("it is still trying the stage"))
	var probe Probe
	if probe.AddHost(foreign); probe.Check(stage) == nil {
		t.Fatal("it is ready, though no gateway uses it")
	}
	probe.AddHost(own)
	for range 100 {
		probe.AddHost(foreign)
	}
	for end := time.Now().Add(5 * time.Second); probe.Check(stage) != nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal(probe.Check(stage))
		}
	}
}

func TestAStageAsksOnlyAFewGateways(t *testing.T) {
	var gateways []directory.Record
	for i := range 84 {
		gateways = append(gateways, directory.Record{Instance: uint64(i), Meta: roster.Info{Role: roster.Gateway, Scope: roster.Scope{Cell: 1 + i%12}}.Encode()})
	}
	linked := []directory.Record{{Instance: 5}, {Instance: 17}, {Instance: 1000}}
	if asked := worthAsking(gateways, linked); len(asked) != 2 || asked[0].Instance != 5 || asked[1].Instance != 17 {
		t.Errorf("with links, it asks %v", asked)
	}
	inCell := map[uint64]int{}
	for _, gateway := range worthAsking(gateways, linked[2:]) {
		inCell[gateway.Instance%12]++
	}
	for cell := range uint64(12) {
		if inCell[cell] != askedPerCell {
			t.Errorf("with no link, it asks %d of cell %d", inCell[cell], cell+1)
		}
	}
}
