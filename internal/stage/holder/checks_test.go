package holder_test

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/stage/schedule"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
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

func (n *network) Dial(conn link.ConnID, _ string)   { n.dialed = conn }
func (*network) QueueWait(link.ConnID) time.Duration { return 0 }

func (*network) Gaps(link.ConnID) int      { return 0 }
func (*network) Watch(link.ConnID, string) {}
func (*network) Close(link.ConnID)         {}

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
	p.SetName(link.Identity{Name: name, Epoch: directory.Epoch{Number: 1}}, leaseEnd, now)
	return p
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

// send has a new gateway send some messages to a stage, and returns the stage's table.
func send(h *holder.Holder, write func(*link.Session)) *link.Table {
	stage, gateway := newProcess("stage", 1, h), newProcess("gateway", 2, deaf{})
	h.Start(stage.Table)
	write(gateway.Table.Dial(link.Peer{Identity: stage.Identity(), Instance: stage.Instance()}, false, now))
	accepted := stage.Accepted(now)
	gateway.Connected(gateway.dialed, now)
	for range 3 { // the greetings, the lease proofs and the messages
		gateway.carry(gateway.dialed, stage, accepted)
		stage.carry(accepted, gateway, gateway.dialed)
	}
	return stage.Table
}

func TestAHolderRefusesWhatIsMeantForAnotherStage(t *testing.T) {
	const own = 1
	for stage := range 4 {
		for _, test := range []struct {
			message wire.Message
			right   int
		}{
			{&wire.Bind{Stage: stage, Binding: 1, Prompt: 1, Known: 1, Positions: 10}, own},
			{&wire.Subscribe{Stage: stage}, own + 1},
			{&wire.Subscribe{Stage: stage, Copy: true}, own},
		} {
			spec := model.Spec{Stages: 3, MaxPositions: 10, ActivationBytes: 4}
			h := holder.New(holder.Config{Spec: spec, Stage: own, Memory: 1 << 30, Logger: quiet}, schedule.New)
			receiver := send(h, func(s *link.Session) { new(wire.Coder).Send(s, test.message) })
			refused := true
			receiver.Each(func(s *link.Session) { refused = s.Ended() })
			if refused != (stage != test.right) {
				t.Errorf("stage %d got %T%+[2]v, and refused is %v", own, test.message, refused)
			}
		}
	}
}

func TestNoStepStartsOnceTheLeaseHasEnded(t *testing.T) {
	h := holder.New(holder.Config{Spec: model.Spec{Stages: 1, MaxPositions: 10}, Memory: 1 << 30, Logger: quiet}, schedule.New)
	send(h, func(s *link.Session) {
		var coder wire.Coder
		pair := wire.Pair{Reader: 2, Source: 1}
		coder.Send(s, &wire.Permit{Until: leaseEnd + time.Second})
		coder.Send(s, &wire.Bind{Binding: pair.Reader, Generation: 1, Source: wire.Source{Binding: pair.Source}, Prompt: 1, Known: 1, Positions: 10})
		wire.SendData(s, &wire.Data{Pair: pair, Count: 1}, make([]byte, model.TokenBytes))
	})
	if !h.HasWork(now) {
		t.Fatal("there is no work under the lease")
	}
	if job, _ := h.Next(leaseEnd); job != nil {
		t.Error("a job started with no lease")
	}
}
