package holder_test

import (
	"testing"

	"fernhollow.example/baton/internal/policy/schedule"
	"fernhollow.example/baton/internal/protocol/holder"
	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/model"
)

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
			receiver, sender := newProcess("stage", 1, h), newProcess("sender", 2, deaf{})
			h.Start(receiver.Table)
			s := sender.Table.Dial(link.Peer{Identity: receiver.Identity(), Instance: receiver.Instance()}, false, now)
			new(wire.Coder).Send(s, test.message)
			connect(sender, receiver)

			refused := true
			receiver.Each(func(s *link.Session) { refused = s.Ended() })
			if refused != (stage != test.right) {
				t.Errorf("stage %d got %T%+[2]v, and refused is %v", own, test.message, refused)
			}
		}
	}
}
