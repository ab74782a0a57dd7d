package roster

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"slices"
)

const (
	// maxOpinionBytes is well within a note's 4 KiB.
	maxOpinionBytes = 3000
	maxReasons      = 5
	maxReasonRunes  = 100
)

// Opinion is what a gateway has against one stage process.
type Opinion struct {
	Replica, Stage int
	Epoch          uint64
	State, Reason  string
}

// Opinions are all that a gateway has against stage processes, packed so that about 2,000 fit in its note.
type Opinions struct {
	Groups []OpinionGroup `json:"groups,omitempty"`
	// Omitted counts those that did not fit.
	Omitted int `json:"omitted,omitempty"`
}

// OpinionGroup is the processes that a gateway has the same opinion of.
type OpinionGroup struct {
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
	// Epoch is the highest of theirs. A process with a higher one came later, and is not meant.
	Epoch uint64 `json:"epoch"`
	// Places has replica × stages + stage for each, in rising order, as a varint of the rise.
	Places []byte `json:"places"`
}

// PackOpinions keeps as many opinions as fit, from the front.
func PackOpinions(opinions []Opinion, stages int) *Opinions {
	for kept := len(opinions); ; kept = kept * 9 / 10 {
		packed := &Opinions{Groups: groupOpinions(opinions[:kept], stages), Omitted: len(opinions) - kept}
		if len(packed.Encode()) <= maxOpinionBytes {
			return packed
		}
	}
}

// Encode returns the opinions as a gateway's note.
func (o *Opinions) Encode() []byte {
	note, _ := json.Marshal(o) // plain fields cannot fail
	return note
}

// OpinionsOf returns a gateway's opinions, or nil if it has yet to try every stage. Those of ea9b975e are in its record.
func OpinionsOf(info Info, note []byte) *Opinions {
	var noted Opinions
	if json.Unmarshal(note, &noted) != nil {
		return info.Opinions
	}
	return &noted
}

func groupOpinions(opinions []Opinion, stages int) (groups []OpinionGroup) {
	place := func(o Opinion) int { return o.Replica*stages + o.Stage }
	byPlace := func(a, b Opinion) int { return cmp.Compare(place(a), place(b)) }
	var lastPlaces []int // by group
	for _, opinion := range slices.SortedFunc(slices.Values(opinions), byPlace) {
		runes := []rune(opinion.Reason)
		reason := string(runes[:min(len(runes), maxReasonRunes)])
		matches := func(g OpinionGroup) bool { return g.State == opinion.State && g.Reason == reason }
		if len(groups) >= maxReasons && !slices.ContainsFunc(groups, matches) {
			reason = "" // states matter more than their reasons
		}
		i := slices.IndexFunc(groups, matches)
		if i < 0 {
			i = len(groups)
			groups, lastPlaces = append(groups, OpinionGroup{State: opinion.State, Reason: reason}), append(lastPlaces, 0)
		}
		groups[i].Epoch = max(groups[i].Epoch, opinion.Epoch)
		groups[i].Places = binary.AppendUvarint(groups[i].Places, uint64(place(opinion)-lastPlaces[i]))
		lastPlaces[i] = place(opinion)
	}
	return groups
}

// Unpack returns the opinions, each with its group's epoch.
func (o *Opinions) Unpack(stages int) (opinions []Opinion) {
	if stages <= 0 {
		return nil
	}
	for _, group := range o.Groups {
		place := 0
		for rest := group.Places; len(rest) > 0; {
			rise, size := binary.Uvarint(rest)
			if size <= 0 {
				break
			}
			place, rest = place+int(rise), rest[size:]
			opinions = append(opinions, Opinion{
				Replica: place / stages, Stage: place % stages, Epoch: group.Epoch, State: group.State, Reason: group.Reason,
			})
		}
	}
	return opinions
}
