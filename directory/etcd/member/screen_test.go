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
