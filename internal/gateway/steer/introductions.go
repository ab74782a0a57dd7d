package steer

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file lets a search find a stage that the gateway's view lacks, because its watch lags or it has no directory.
//
// Each gateway tells its oldest holders of all stages that it gives work to. A view only ever lacks the newest, so
// any gateway that knows a live holder knows those. They pass on what it lacks, with their answers to its search.

// keepersPerZone is how many holders of each zone are told, all on different machines.
const keepersPerZone = 4

type introductions struct {
	viewed directory.Epoch // the latest that the watch has brought
	dueAt  clock.Time
	// hearsay is listed on a holder's word, until the watch has caught up with it.
	hearsay []wire.Introduction
}

// briefing is what a holder has been told over one session. Holders share the map.
type briefing struct {
	session *link.Session
	stages  map[link.Peer]bool
}

func (i *introductions) noteViewed(change directory.Change) {
	if !change.Gone && !wire.Ungranted(change.Epoch) && wire.MayFollow(change.Epoch, i.viewed) {
		i.viewed = change.Epoch
	}
}

func (s *Gateway) tendIntroductions(now clock.Time) {
	if now < s.introductions.dueAt || s.Name() == "" {
		return
	}
	s.dropHearsay(now)
	s.introductions.dueAt = now + owner.RoundTime
	used := slices.DeleteFunc(slices.Clone(s.view.listed), func(l *listing) bool { return l.Foreign })
	slices.SortStableFunc(used, func(a, b *listing) int { return cmp.Compare(a.joined(), b.joined()) })
	s.introduce(used[max(len(used)-wire.MaxIntroductions, 0):], append(keepersAmong(used, false), keepersAmong(used, true)...), now)
	s.introduceJurors(used, now)
}

// joined orders holders by their age. The fewest gateways know a guest.
func (l *listing) joined() uint64 {
	if wire.Ungranted(l.peer.Address.Epoch) {
		return math.MaxUint64
	}
	return l.peer.Address.Epoch.Number
}

// keepersAmong takes holders in the order of their age. Those that are leaving count apart: they will not be there
// for long, but may be all that another gateway knows.
func keepersAmong(holders []*listing, leaving bool) (keepers []*listing) {
	inZone := map[string]int{}
	for _, l := range holders {
		if inZone[l.Zone] == keepersPerZone || l.Leaving != leaving || l.GivenUp() {
			continue
		}
		if !slices.ContainsFunc(keepers, func(other *listing) bool { return l.Together(&other.Holder) }) {
			keepers = append(keepers, l)
			inZone[l.Zone]++
		}
	}
	return keepers
}

func (s *Gateway) introduce(stages, keepers []*listing, now clock.Time) {
	told := make(map[link.Peer]bool, len(stages))
	for _, l := range stages {
		told[l.peer.Address] = true
	}
	for _, keeper := range keepers {
		if keeper.briefing.session != keeper.peer.Session() {
			keeper.briefing = briefing{}
		}
		var news wire.Introductions
		for _, l := range stages {
			if !keeper.briefing.stages[l.peer.Address] {
				news.Stages = append(news.Stages, wire.Introduction{Peer: l.peer.Address, Meta: string(l.info.Encode())})
			}
		}
		if len(news.Stages) > 0 {
			s.Advise(&keeper.peer, &news, now)
			keeper.briefing = briefing{keeper.peer.Session(), told}
		}
	}
}

// isNews reports whether the watch has yet to bring an epoch. Another incarnation may also be an earlier one.
func (s *Gateway) isNews(epoch directory.Epoch, now clock.Time) bool {
	if wire.Ungranted(epoch) {
		return s.links.DirectoryIsLate(now)
	}
	if viewed := s.introductions.viewed; epoch.Incarnation == viewed.Incarnation {
		return epoch.Number > viewed.Number
	}
	return s.links.DirectoryIsLate(now) || epoch.Incarnation == s.links.Identity().Epoch.Incarnation
}

// hearsayName keeps a stage listed, and leaves its real name to the holder that the view has for it.
func hearsayName(stage wire.Introduction) string {
	return fmt.Sprintf("%s under %v", stage.Name, stage.Epoch)
}

// takeIntroductions lists stages as if they were in the cell of the holder that tells of them.
func (s *Gateway) takeIntroductions(teller *listing, m *wire.Introductions, now clock.Time) {
	v, i := &s.view, &s.introductions
	before := len(i.hearsay)
	for _, stage := range m.Stages {
		news := wire.Ungranted(stage.Epoch) || s.isNews(stage.Epoch, now) // another gateway may lack the directory
		if !news || v.byInstance[stage.Instance] != nil || len(i.hearsay) == maxRemembered {
			continue
		}
		record := directory.Record{Name: stage.Name, Epoch: stage.Epoch, Address: stage.Address, Instance: stage.Instance, Meta: []byte(stage.Meta)}
		if info, ok := roster.Decode(record); ok && s.couldUse(info) {
			s.listAs(hearsayName(stage), teller.process, record, info, now)
			i.hearsay = append(i.hearsay, stage)
		}
	}
	if len(i.hearsay) > before {
		s.settleView(now)
	}
}

func (s *Gateway) couldUse(info roster.Info) bool {
	isStage := info.Role == roster.Stage && info.Stage >= 0 && info.Stage < s.config.Spec.Stages
	return isStage && info.Model == s.fingerprint && s.view.alike(info)
}

// outlivesWipe reports whether a stage answers, and has yet to claim its name again from a directory that has forgotten it.
func (s *Gateway) outlivesWipe(l *listing) bool {
	stage := l.peer.Address
	p := s.scope.Find(stage.Name)
	unlisted := p == nil || p.Record.Instance != stage.Instance
	return unlisted && stage.Epoch.Incarnation != s.introductions.viewed.Incarnation && l.Verdict < health.Unreachable
}

// dropHearsay leaves it to the view whether those stages stay listed. A watch that starts again tells of none that has left.
func (s *Gateway) dropHearsay(now clock.Time) {
	i := &s.introductions
	before := len(i.hearsay)
	i.hearsay = slices.DeleteFunc(i.hearsay, func(stage wire.Introduction) bool {
		l := s.view.byInstance[stage.Instance]
		unwanted := l == nil || l.GivenUp() && !s.links.DirectoryIsLate(now)
		stillUnnamed := l != nil && len(l.names) == 1 && (wire.Ungranted(stage.Epoch) || s.outlivesWipe(l))
		if (s.isNews(stage.Epoch, now) || stillUnnamed) && !unwanted {
			return false
		}
		s.unlist(hearsayName(stage))
		if p := s.scope.Find(stage.Name); !unwanted && len(l.names) == 0 && p != nil && p.Record.Instance == stage.Instance {
			s.list(p.Record, p.Info, now) // it is of another cell, but may have work
		}
		return true
	})
	if len(i.hearsay) < before || slices.ContainsFunc(s.view.listed, func(l *listing) bool { return s.hasLeft(l, now) }) {
		s.settleView(now)
	}
}
