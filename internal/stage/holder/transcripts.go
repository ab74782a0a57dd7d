package holder

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps the transcripts of streams that have come to rest. A known token is the result of every step
// before it, so a transcript stands for all of a stream's results: 4 bytes a token, and the notes that this stage has.

type transcript struct {
	wire.Transcript
	keeping
	tag   wire.Tag
	id    uint64 // of the binding that left it
	cut   bool   // its stream did not complete, so a resume is likely
	bytes int64
}

// transcripts has their memory claimed.
type transcripts struct {
	list  []*transcript // in the order that they came; one that has been replaced stays until the next sweep
	byTag map[wire.Tag][]*transcript
	count int
	bytes int64
}

// covers reports whether a transcript makes an older one of its completion needless.
func (t *transcript) covers(old *transcript) bool {
	shared := old.End() - t.From
	return t.From <= old.From && t.End() >= old.End() && slices.Equal(t.Tokens[old.From-t.From:shared], old.Tokens) &&
		(len(old.Notes) == 0 || len(t.Notes) > 0 && t.NotesFrom <= old.NotesFrom) && t.until >= old.until
}

// leaveTranscript adds a retired binding's notes to what its owner has written, and keeps that.
func (h *Holder) leaveTranscript(b *binding, written *wire.Transcript, now clock.Time) {
	if written == nil || len(written.Tokens) == 0 && written.Ending == wire.Unended {
		return
	}
	t := &transcript{Transcript: *written, keeping: keeping{since: now, until: now + wire.ResultsTime}, tag: b.tag, id: b.id, cut: b.ended.cut}
	h.addNotes(&t.Transcript, b)
	h.keepTranscript(t)
}

func (h *Holder) keepTranscript(t *transcript) {
	all := &h.transcripts
	if all.byTag == nil {
		all.byTag = map[wire.Tag][]*transcript{}
	}
	for _, old := range slices.Clone(all.byTag[t.tag]) {
		if t.covers(old) {
			h.forgetTranscript(old)
		}
	}
	t.bytes = t.Bytes()
	all.list, all.byTag[t.tag] = append(all.list, t), append(all.byTag[t.tag], t)
	h.countTranscript(t, +1)
}

func (h *Holder) forgetTranscript(t *transcript) {
	all := &h.transcripts
	if all.byTag[t.tag] = slices.DeleteFunc(all.byTag[t.tag], func(other *transcript) bool { return other == t }); len(all.byTag[t.tag]) == 0 {
		delete(all.byTag, t.tag)
	}
	h.countTranscript(t, -1)
	*t = transcript{}
	h.memory.retry = true
}

func (t *transcript) forgotten() bool { return t.bytes == 0 }

func (h *Holder) countTranscript(t *transcript, sign int) {
	bytes := int64(sign) * t.bytes
	h.transcripts.count += sign
	h.transcripts.bytes += bytes
	h.remnants.bytes += bytes
	h.memory.claimed += bytes
}

// expireTranscripts forgets those that end by some time, and returns the bytes of the late ones that are left.
func (h *Holder) expireTranscripts(by, now clock.Time) (lateBytes int64) {
	h.transcripts.list = slices.DeleteFunc(h.transcripts.list, func(t *transcript) bool {
		if !t.forgotten() && t.until <= by {
			h.forgetTranscript(t)
		}
		if !t.recent(now) {
			lateBytes += t.bytes
		}
		return t.forgotten()
	})
	return lateBytes
}

// sendTranscripts gives a generation those that go beyond its history. Its client may miss the tokens again,
// and it may end before it has a binding here, so their time starts anew.
func (h *Holder) sendTranscripts(o *owner, generation uint64, tag wire.Tag, known int, now clock.Time) {
	for _, t := range h.transcripts.byTag[tag] {
		if known >= t.From { // a drain need not wait for the resume any more
			t.since, t.cut = now-lingerTime, false
		}
		if h.sendTranscript(o, wire.Transcribed{Generation: generation}, &t.Transcript, known) {
			t.until, t.handedOn, t.offeredTo = now+wire.ResultsTime, false, nil
		}
	}
}

func (h *Holder) sendTranscript(o *owner, m wire.Transcribed, t *wire.Transcript, known int) bool {
	if !t.Adds(known) {
		return false
	}
	m.Transcript, m.More = t.After(known)
	h.coder.Send(o.link, &m)
	return true
}
