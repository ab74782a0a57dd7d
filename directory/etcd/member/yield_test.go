package member

import (
	"testing"
	"time"
)

func TestALeaderGivesWayOnlyToAMemberThatStillAnswers(t *testing.T) {
	voters := map[string]string{"a": "a:1", "b": "b:1", "c": "c:1"}
	serving := func(name string, delays map[string]time.Duration) standing {
		return standing{Name: name, Serving: true, Delays: delays}
	}
	var heard lastHeard
	heard.note([]standing{serving("b", map[string]time.Duration{"c": 1}), serving("c", map[string]time.Duration{"b": 1})})
	heard.note(nil)
	if _, ok := nearer("a", voters, heard.all()); !ok {
		t.Error("a leader that hears nobody stays")
	}
	heard.note([]standing{serving("b", map[string]time.Duration{"a": farTime})})
	if name, ok := nearer("a", voters, heard.all()); ok {
		t.Errorf("with c dead, the leader gives way to %s", name)
	}
}
