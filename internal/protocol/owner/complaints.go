package owner

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file deals with dead links between holders that both still answer the owner.

const (
	// blameLife is how long a complaint counts against both ends of its link.
	blameLife = 10 * time.Second
	// hearingTime is how long a dead link waits for news of others. Holders repeat their complaints
	// a little less often, so by the second one every holder has had its turn.
	hearingTime = 150 * time.Millisecond
	// readersTurn is how long a tie goes against the reader, which may have nowhere to go.
	readersTurn = 3 * time.Second
)

type accusation struct {
	other     *peer
	since, at clock.Time
}

// accuse notes a dead link to another holder. It returns how many holders the peer has such links
// to, and since when this one is known.
func (p *peer) accuse(other *peer, now clock.Time) (links int, since clock.Time) {
	p.blame = slices.DeleteFunc(p.blame, func(a accusation) bool { return now-a.at > blameLife })
	i := slices.IndexFunc(p.blame, func(a accusation) bool { return a.other == other })
	if i < 0 {
		i, p.blame = len(p.blame), append(p.blame, accusation{other: other, since: now})
	}
	p.blame[i].at = now
	return len(p.blame), p.blame[i].since
}

// hostsCutFrom counts the machines to which the holders of one have dead links.
func (o *Owner) hostsCutFrom(host string, now clock.Time) int {
	hosts := map[string]bool{}
	for _, p := range o.linked {
		for _, a := range p.blame {
			if p.Host == host && now-a.at <= blameLife {
				hosts[a.other.Host] = true
			}
		}
	}
	return len(hosts)
}

// takeComplaint replaces one end of a link over which nothing gets through: the end whose
// machine is cut from more machines, or else the one that is cut from more holders, or else the
// reader. So if complaints repeat, the other end goes.
func (o *Owner) takeComplaint(reader, source *binding, now clock.Time) {
	if reader == nil || source == nil || reader.source != source.id {
		return
	}
	o.stats.Complaints++
	g := reader.generation
	if reader.peer.Fitness >= placement.Suspect || source.peer.Fitness >= placement.Suspect {
		return // that end is about to be evicted
	}
	culprit, other := reader, source
	readerBlame, since := reader.peer.accuse(source.peer, now)
	sourceBlame, _ := source.peer.accuse(reader.peer, now)
	if now-since < hearingTime+min(o.margin/2, time.Second) {
		return // replacing the wrong end would cost the time to find a second dead link
	}
	if r, s := o.hostsCutFrom(reader.peer.Host, now), o.hostsCutFrom(source.peer.Host, now); r != s {
		readerBlame, sourceBlame = r, s
	}
	if sourceBlame > readerBlame || sourceBlame == readerBlame && now-since > readersTurn {
		culprit, other = source, reader
	}
	if max(readerBlame, sourceBlame) > 1 && readerBlame != sourceBlame {
		culprit.peer.shun(blameLife, "its peers cannot reach it", now)
	}
	g.slots[culprit.stage].avoid = culprit.peer // or the generation would go home before its heir could complain
	switch {
	case culprit.role != wire.Current:
		o.unbind(culprit, now)
	case culprit == source && other.role == wire.Current:
		culprit.cutOff, culprit.stranded = true, true
	default:
		culprit.cutOff = true
	}
	o.repair(g, now)
	o.tend(g, now)
}
