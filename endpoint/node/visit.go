package node

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file does the I/O for guests that no directory knows of. See guests.go in package jury.

// TopicInvitation has a [jury.Invitation] as its argument, and the guest's record as its answer, both in JSON.
const TopicInvitation = "invitation"

var errNoGuest = errors.New("this process has a lease or work, or is leaving")

// Visit has a node with no lease serve as a guest for a name, unless that costs work, and returns the guest's record.
// The claim that is under way ends that. A node whose lease has lapsed gives it up, and so makes one.
func (n *Node) Visit(name string, meta []byte, invitation jury.Invitation) (guest directory.Record, err error) {
	if n.home != nil && invitation.From != (link.Peer{}) && !n.home.SharesCluster(invitation.Location, invitation.Incarnation) {
		return guest, errOtherCluster
	}
	err = errNoGuest
	n.Do(func(now clock.Time) {
		if n.leaving { // one that only drains still has work or results, and needs a lease for them
			return
		}
		if n.court.MayVisit(invitation, n.config.MayStartAnew, now) {
			n.beginVisit(name, meta, invitation, now)
		}
		if n.court.Accepts(invitation, now) {
			guest, err = n.guest, nil
		}
	})
	return guest, err
}

func (n *Node) joinGuest(now clock.Time) {
	if invitation, joins := n.court.JoinsGuest(now); joins && !n.leaving {
		n.beginVisit(n.name, n.config.Meta, invitation, now)
	}
}

func (n *Node) beginVisit(name string, meta []byte, invitation jury.Invitation, now clock.Time) {
	if n.lease != nil {
		go n.regain(n.lease)
	}
	if n.lease = nil; n.links.Identity().Name != "" && !n.court.KeepsInstance(now) {
		n.stopInstance(now)
		n.startInstance()
	}
	if n.announced != nil {
		meta = n.announced(meta)
	}
	as := n.court.Visit(name, invitation, now)
	n.setName(as.Name, now)
	n.guest = directory.Record{Name: as.Name, Epoch: as.Epoch, Address: n.address, Instance: n.links.Instance(), Meta: meta}
	n.incarnation.Store(as.Epoch.Incarnation)
	n.noteClaim(n.guest, now, now)
	n.config.Logger.Warn("serving as a guest until the directory is back", "name", as.Name, "address", n.address)
	if n.config.Juror != nil {
		n.court.Welcome(n.guest, now)
	}
	go n.renewGuest()
}

func (n *Node) renewGuest() {
	for wait := claimEvery; wait > 0 && n.sleep(n.ctx, wait); {
		n.Do(func(now clock.Time) { wait = n.court.RenewGuest(now) })
	}
}

// Visits reports whether the node goes by a name from Visit.
func (n *Node) Visits() (visits bool) {
	n.Inspect(func(clock.Time) { visits = n.court.Guest() != nil })
	return visits
}

// Recall passes saved records to a Watch that has reported nothing yet.
func (n *Node) Recall(records []directory.Record) {
	n.Do(func(now clock.Time) {
		if n.apply != nil && !n.viewed {
			n.court.Recall(records, now)
		}
	})
}

// Listed returns the records to save for that.
func (n *Node) Listed() (records []directory.Record) {
	n.Inspect(func(clock.Time) { records = n.court.Listed() })
	return records
}

// InviteGuests adds those that it finds to the Watch, until the node stops. vacancies and urgent run under the lock.
// It calls stranded if the node should become a guest itself.
func (n *Node) InviteGuests(vacancies, urgent func(clock.Time) []link.Peer, stranded func()) {
	for n.sleep(n.ctx, jury.InviteEvery) {
		var invitations []jury.Invitation
		var isStranded bool
		n.Inspect(func(now clock.Time) {
			invitations, isStranded = n.court.Invitations(vacancies, urgent, now), n.court.Stranded(now)
		})
		for _, invitation := range invitations {
			go n.invite(invitation)
		}
		if isStranded {
			stranded()
		}
	}
}

func (n *Node) invite(invitation jury.Invitation) {
	ctx, cancel := context.WithTimeout(n.ctx, 3*time.Second)
	defer cancel()
	if n.home != nil {
		invitation.Location = n.home.Location()
	}
	argument, _ := json.Marshal(invitation) // plain fields cannot fail
	body, err := ask(ctx, n.config.Transport, invitation.Lost.Address, Question{Topic: TopicInvitation, Argument: string(argument)})
	var guest directory.Record
	if err == nil && json.Unmarshal(body, &guest) == nil {
		n.Do(func(now clock.Time) { n.court.Welcome(guest, now) })
	}
}
