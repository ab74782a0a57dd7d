package dashboard

import (
	"cmp"
	"context"
	"slices"
	"time"

	"fernhollow.example/baton/directory/etcd"
)

const memberInterval = time.Second

// watchMembers records the members of the directory that stop serving. They hold no names, so no
// watch tells of them. Only the first gateway asks, and the others get its news.
func (d *Dashboard) watchMembers(ctx context.Context) {
	var last memberLook
	repeat(ctx, memberInterval, func() {
		own, began := d.config.Gateway.Name(), time.Now()
		if slices.ContainsFunc(d.view.gatewaysBesides(own), func(other listing) bool { return other.Name < own }) {
			last = memberLook{}
			return
		}
		members, _ := d.config.Status.Members(ctx) // after an error, none serves
		last = d.judgeMembers(members, last, began)
	})
}

// memberLook is what one look at the members found.
type memberLook struct {
	began time.Time
	down  map[string]bool
	// started has when each member's process began, unless it has had an incident since it said so.
	started map[string]time.Time
}

func (d *Dashboard) judgeMembers(members []etcd.MemberStatus, last memberLook, began time.Time) memberLook {
	look := memberLook{began, map[string]bool{}, map[string]time.Time{}}
	for _, member := range members {
		before := last.started[member.Name]
		if look.started[member.Name] = cmp.Or(member.Started, before); !before.IsZero() && !look.started[member.Name].Equal(before) {
			d.recorder.MemberDown(member.Name, "it restarted", last.began, time.Now())
		}
	}
	for _, member := range membersAtFault(members) {
		look.down[member.Name] = true
		if last.down[member.Name] { // one look may have met an election, or the gateway's own pause
			d.recorder.MemberDown(member.Name, member.Problem, last.began, time.Now())
			delete(look.started, member.Name)
		}
	}
	return look
}

// membersAtFault leaves out those that only wait for a quorum. If none answers, the fault may be the gateway's own.
func membersAtFault(members []etcd.MemberStatus) []etcd.MemberStatus {
	isSound := func(m etcd.MemberStatus) bool { return m.Serving }
	if !slices.ContainsFunc(members, isSound) {
		isSound = func(m etcd.MemberStatus) bool { return m.Answers }
	}
	if !slices.ContainsFunc(members, isSound) {
		return nil
	}
	return slices.DeleteFunc(members, isSound)
}
