package holder_test

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/policy/schedule"
	"fernhollow.example/baton/internal/protocol/holder"
	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/model"
)

const (
	now      = time.Hour
	leaseEnd = now + time.Second
)

var quiet = slog.New(slog.DiscardHandler)

// network keeps what one table sends, until the test carries it.
type network struct {
	dialed link.ConnID
	unsent map[link.ConnID][][]byte
}

func (n *network) Dial(conn link.ConnID, _ string) { n.dialed = conn }
func (*network) Gaps(link.ConnID) int              { return 0 }
func (*network) Watch(link.ConnID, string)         {}
func (*network) Close(link.ConnID)                 {}

func (n *network) Send(conn link.ConnID, frames [][]byte) {
	for _, frame := range frames {
		n.unsent[conn] = append(n.unsent[conn], slices.Clone(frame))
	}
}

// process is a link table that holds a name.
type process struct {
	*link.Table
	network
}

func newProcess(name string, instance uint64, handler link.Handler) *process {
	p := &process{network: network{unsent: map[link.ConnID][][]byte{}}}
	p.Table = link.NewTable(instance, &p.network, handler, rand.New(rand.NewPCG(instance, 0)), quiet)
	p.rename(name)
	return p
}

func (p *process) rename(name string) {
	p.SetName(link.Identity{Name: name, Epoch: directory.Epoch{Number: 1}}, leaseEnd, now)
}

func (p *process) carry(conn link.ConnID, to *process, toConn link.ConnID) {
	p.Flush(now)
	for _, frame := range p.unsent[conn] {
		to.Received(toConn, frame, now)
	}
	delete(p.unsent, conn)
}

// deaf is a gateway that ignores what it is told.
type deaf struct{}

func (deaf) Message(*link.Session, []byte, clock.Time) error { return nil }
func (deaf) Closed(*link.Session, link.Reason, clock.Time)   {}

// bindFrom has a new gateway start a generation at a stage, and returns the stage's end of the connection.
func bindFrom(stage *process, generation, earlier uint64, history int) link.ConnID {
	gateway := newProcess("gateway", generation, deaf{})
	s := gateway.Table.Dial(link.Peer{Identity: stage.Identity(), Instance: stage.Instance()}, false, now)
	pair := wire.Pair{Reader: generation + 1, Source: generation}
	var coder wire.Coder
	coder.Send(s, &wire.Permit{Until: leaseEnd})
	coder.Send(s, &wire.Bind{
		Binding: pair.Reader, Generation: generation, Source: wire.Source{Binding: generation},
		Prompt: 1, Known: history, Positions: 10, Earlier: earlier,
	})
	wire.SendData(s, &wire.Data{Pair: pair, Count: history}, make([]byte, history*model.TokenBytes))

	accepted := stage.Accepted(now)
	gateway.Connected(gateway.dialed, now)
	for range 3 { // the greetings, the lease proofs and the messages
		gateway.carry(gateway.dialed, stage, accepted)
		stage.carry(accepted, gateway, gateway.dialed)
	}
	return accepted
}

func TestAResumeTakesStateOnlyFromAnOwnerThatIsOutOfTouch(t *testing.T) {
	for _, test := range []struct {
		story     string
		happen    func(stage *process, conn link.ConnID)
		takenOver bool
	}{
		{"nothing happens", func(*process, link.ConnID) {}, false},
		{"the owner's connection breaks", func(stage *process, conn link.ConnID) { stage.Broken(conn, now) }, true},
		{"the holder hangs up to greet under a new name", func(stage *process, _ link.ConnID) { stage.rename("new") }, false},
	} {
		t.Run(test.story, func(t *testing.T) {
			spec := model.Spec{Stages: 1, MaxPositions: 10}
			h := holder.New(holder.Config{Spec: spec, Memory: 1 << 30, Window: holder.DefaultWindow, Logger: quiet}, schedule.New)
			stage := newProcess("old", 1, h)
			h.Start(stage.Table)

			const first, resumed = 100, 200
			conn := bindFrom(stage, first, 0, 1)
			job, _ := h.Next(now)
			h.Finish(job, now)
			test.happen(stage, conn)
			bindFrom(stage, resumed, first, 2)

			if h.Stats().Reused != 1 {
				t.Fatalf("the resume reused %d positions, want 1", h.Stats().Reused)
			}
			if takenOver := h.Live() == 1; takenOver != test.takenOver {
				t.Errorf("taken over is %v, want %v", takenOver, test.takenOver)
			}
		})
	}
}
