package dashboard

import (
	"context"
	"slices"
	"time"

	"fernhollow.example/baton/directory/etcd"
)

const memberInterval = time.Second

// watchMembers records the members of the directory that stop serving. They hold no names, so no
// watch tells of them. Only the first gateway asks, and the others get its news.
func (d *Dashboard) watchMembers(ctx context.Context) {
	var down map[string]time.Time // when the last look began, for those that it found down
	repeat(ctx, memberInterval, func() {
		own, began, before := d.config.Gateway.Name(), time.Now(), down
		down = map[string]time.Time{}
		if slices.ContainsFunc(d.view.gatewaysBesides(own), func(other listing) bool { return other.Name < own }) {
			return
		}
		members, _ := d.config.Status.Members(ctx) // after an error, none serves
		for _, member := range membersAtFault(members) {
			down[member.Name] = began
			if since, again := before[member.Name]; again { // one look may have met an election, or the gateway's own pause
				d.recorder.MemberDown(member.Name, member.Problem, since, time.Now())
			}
		}
	})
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
