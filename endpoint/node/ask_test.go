package node

import (
	"log/slog"
	"testing"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
)

// withJuries is a directory that has juries, and is never told of one.
type withJuries struct {
	directory.Directory
	directory.Clerk
}

func TestAJurorIsReachedAsANewInstanceAndItsSuccessorIsNot(t *testing.T) {
	t.Parallel()
	n, err := New(Config{
		Directory: withJuries{Directory: memory.New(testLease)}, Transport: shared, Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
		Juror: &JurorConfig{}, Answer: func(Question) ([]byte, error) { return nil, nil },
	}, idleMachine{})
	must(t, err)
	n.Start()
	defer n.Stop(ErrLeft)
	former := directory.Record{Address: n.address, Instance: n.instance() + 2, Juror: n.court.Juror()}
	_, err = AskJuror(t.Context(), shared, former, "topic", "")
	must(t, err)
	if _, err := Ask(t.Context(), shared, former, "topic", ""); err == nil {
		t.Error("a question for an earlier instance was answered")
	}
	former.Juror.ID += 2
	if _, err := AskJuror(t.Context(), shared, former, "topic", ""); err == nil {
		t.Error("a question for an earlier process was answered")
	}
}
