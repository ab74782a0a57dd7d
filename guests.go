package baton

import (
	"encoding/json"
	"errors"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/roster"
)

// This file lets a process serve before the directory has answered it, as a guest.

// acceptInvitation has a stage serve a gateway that has no directory, and has lost the last stage at this address.
func (s *Stage) acceptInvitation(config StageConfig, info roster.Info, argument string) ([]byte, error) {
	p := &s.process
	var invitation jury.Invitation
	if err := json.Unmarshal([]byte(argument), &invitation); err != nil {
		return nil, err
	}
	last := p.Node.Name()
	switch {
	case last != "":
	case config.Replace && roster.PublicName(invitation.Lost.Name) != roster.StageName(info.ModelName, info.Replica, info.Stage):
		return nil, errors.New("a move needs the directory") // if the name was last at this address, the move is over
	case config.Replica == AnyFree:
		last, info.Replica = invitation.Lost.Name, 0
	}
	if _, replica, _, err := roster.ParseStageName(roster.PublicName(last)); err == nil {
		info.Replica = replica
	}
	guest, err := p.Node.Visit(roster.StageName(info.ModelName, info.Replica, info.Stage), info.Encode(), invitation)
	if err != nil {
		return nil, err
	}
	host := invitation.From
	s.readiness.AddHost(directory.Record{Name: host.Name, Address: host.Address, Instance: host.Instance})
	p.SetVisiting()
	return json.Marshal(guest)
}
