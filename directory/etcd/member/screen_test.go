package member

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The leader was elected with a log that ends at 10. A follower of any version answers like this.
func TestALeaderTellsALostHistoryByItsAnswers(t *testing.T) {
	const refuses = -1
	for _, test := range []struct {
		story   string
		answers []int
		stray   bool
		passed  int // how many of them Raft gets
	}{
		{"it has the same log", []int{10, 11}, false, 2},
		{"it is behind", []int{refuses * 10, 4, 11}, false, 3},
		{"it missed an append", []int{10, 12, refuses * 13, refuses * 12}, false, 4},
		{"a refusal came late", []int{10, refuses * 10, 11}, false, 3},
		{"it has committed more", []int{11, 11, refuses * 11}, true, 0},
		{"it has committed as much", []int{refuses * 10, 10, refuses * 10}, true, 3},
		{"it has committed less", []int{refuses * 10, 7, refuses * 7, 7}, true, 4},
	} {
		s := &screen{}
		message := func(kind raftpb.MessageType, index int) *raftpb.Message {
			return &raftpb.Message{
				Type: &kind, Term: new(uint64(5)), Index: new(uint64(max(index, -index))), Reject: new(index < 0), Entries: []*raftpb.Entry{{}},
			}
		}
		sends := func() (entries, reads bool) {
			return len(s.outgoing(message(raftpb.MsgApp, 10)).GetEntries()) > 0, s.outgoing(message(raftpb.MsgReadIndexResp, 11)) != nil
		}
		if entries, reads := sends(); entries || reads {
			t.Errorf("%s: before any answer, entries go out: %v, and reads: %v", test.story, entries, reads)
		}
		passed := 0
		for _, index := range test.answers {
			if s.hear(message(raftpb.MsgAppResp, index)) {
				passed++
			}
		}
		if f := s.followers[0]; passed != test.passed || test.stray != (f.ahead || f.astray) {
			t.Errorf("%s: %d answers passed, and the leader knows %+v", test.story, passed, f)
		}
		if entries, reads := sends(); entries != (passed > 0) || reads != entries {
			t.Errorf("%s: entries go out: %v, and reads: %v", test.story, entries, reads)
		}
	}
}

// The follower has committed 10 entries of term 2, and dropped the first 3. Raft acknowledges all 10 to a leader in term 5.
func TestAFollowerAcknowledgesOnlyWhatItHasCompared(t *testing.T) {
	termAt := func(index uint64) uint64 {
		if index <= 3 {
			return 0
		}
		return 2
	}
	for _, test := range []struct {
		story  string
		start  uint64
		terms  []uint64 // the leader's, from there on
		want   uint64
		astray bool
	}{
		{"the logs are the same", 10, []uint64{2}, 10, false},
		{"an append comes again", 8, []uint64{2, 2, 2, 5}, 10, false},
		{"it shows only a part", 6, []uint64{2, 2}, 7, false},
		{"a part that has been dropped", 1, []uint64{2, 2}, 2, false},
		{"a later append has overtaken the answer", 11, []uint64{5, 5}, 0, false},
		{"the leader has written over the end", 9, []uint64{2, 5, 5}, 0, true},
		{"its log is the shorter", 6, []uint64{2, 5}, 0, true},
		{"it is shorter than what has been dropped", 1, []uint64{2, 5}, 0, true},
		{"it has kept an older entry", 6, []uint64{1, 1}, 0, true},
	} {
		m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(5)), Index: &test.start, LogTerm: &test.terms[0]}
		for _, term := range test.terms[1:] {
			m.Entries = append(m.Entries, &raftpb.Entry{Term: &term})
		}
		end := &raftpb.SnapshotMetadata{Index: new(test.start + uint64(len(m.Entries))), Term: &test.terms[len(m.Entries)]}
		offers := []*raftpb.Message{m}
		if end.GetIndex() <= 10 {
			offers = append(offers, &raftpb.Message{Type: raftpb.MsgSnap.Enum(), Term: m.Term, Snapshot: &raftpb.Snapshot{Metadata: end}})
		}
		for _, m := range offers {
			var o offer
			o.note(m)
			if got := o.acknowledge(5, 10, termAt); got != test.want || o.astray != test.astray {
				t.Errorf("%s, by %v: it acknowledges %d, and is astray: %v", test.story, m.GetType(), got, o.astray)
			}
			if o.note(&raftpb.Message{Term: new(uint64(6)), Index: new(uint64(10)), LogTerm: new(uint64(2))}); o.acknowledge(6, 10, termAt) != 10 {
				t.Errorf("%s: the next leader, which has its history, gets no answer", test.story)
			}
		}
	}
}

func TestARevivalIsLaterThanAnyPresentWhateverTheClockSays(t *testing.T) {
	now := time.Now()
	last := revivalTerm([]standing{{Term: 7}}, now)
	if next := revivalTerm([]standing{{Term: 7}}, now.Add(time.Second)); revivalOf(next) <= revivalOf(last) {
		t.Errorf("from the same disks, term %d came after %d", next, last)
	}
	if next := revivalTerm([]standing{{Term: 7}, {Term: last}}, now.Add(-time.Hour)); revivalOf(next) <= revivalOf(last) {
		t.Errorf("with a slow clock, term %d came after %d", next, last)
	}
}
