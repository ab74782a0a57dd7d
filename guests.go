package baton

import (
	"context"
	"encoding/json"
	"errors"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/roster"
)

// This file lets a process serve before the directory has answered it, as a guest.

// join returns once enter has, or the process serves as a guest. enter then goes on, and its failure stops the process.
func (p *process) join(ctx context.Context, enter func(context.Context) error) error {
	entering, cancel := context.WithCancel(context.WithoutCancel(ctx))
	entered := make(chan error, 1)
	go func() {
		defer cancel()
		defer context.AfterFunc(p.node.Context(), cancel)()
		entered <- enter(entering)
	}()
	select {
	case err := <-entered:
		return err
	case <-ctx.Done():
		if cancel(); <-entered == nil {
			return nil
		}
		return ctx.Err()
	case <-p.visiting.Done():
	}
	go func() {
		if err := <-entered; err != nil {
			p.node.Stop(err)
		}
	}()
	return nil
}

// acceptInvitation has a stage serve a gateway that has no directory, and has lost the last stage at this address.
func (s *Stage) acceptInvitation(config StageConfig, info roster.Info, argument string) ([]byte, error) {
	p := &s.process
	var invitation jury.Invitation
	if err := json.Unmarshal([]byte(argument), &invitation); err != nil {
		return nil, err
	}
	last := p.node.Name()
	switch {
	case last != "":
	case config.Replace:
		return nil, errors.New("a move needs the directory")
	case config.Replica == AnyFree:
		last, info.Replica = invitation.Lost.Name, 0
	}
	if _, replica, _, err := roster.ParseStageName(roster.PublicName(last)); err == nil {
		info.Replica = replica
	}
	guest, err := p.node.Visit(roster.StageName(info.ModelName, info.Replica, info.Stage), info.Encode(), invitation)
	if err != nil {
		return nil, err
	}
	host := invitation.From
	s.readiness.host.Store(&directory.Record{Name: host.Name, Address: host.Address, Instance: host.Instance})
	p.setVisiting()
	return json.Marshal(guest)
}
