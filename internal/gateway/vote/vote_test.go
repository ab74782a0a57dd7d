package vote

import (
	"slices"
	"testing"

	"fernhollow.example/baton/internal/wire"
)

func TestWinner(t *testing.T) {
	var none wire.Tally
	byA := wire.Tally{Answer: 1, Machines: 1, Machine: "a", Processes: 1}
	for _, c := range []struct {
		name    string
		ballots []Ballot
		earlier wire.Tally
		want    uint64
	}{
		{"a lone newcomer wins", []Ballot{{"a", 1, Newcomer}}, none, 1},
		{"most machines beat the oldest", []Ballot{{"a", 1, 0}, {"b", 2, Newcomer}, {"c", 2, Newcomer}}, byA, 2},
		{"a machine has one vote", []Ballot{{"a", 1, 5}, {"b", 2, Newcomer}, {"b", 2, Newcomer}}, none, 1},
		{"a divided machine has one on each side", []Ballot{{"a", 1, 0}, {"a", 2, 5}, {"b", 2, 6}}, none, 2},
		{"on one machine, processes vote", []Ballot{{"a", 1, 0}, {"a", 2, 5}, {"a", 2, 6}}, byA, 2},
		{"the older wins a tie", []Ballot{{"a", 1, 5}, {"b", 2, 6}}, none, 1},
		{"two newcomers both lose a tie", []Ballot{{"a", 1, Newcomer}, {"b", 2, Newcomer}}, none, 0},
		{"a newcomer beats one that has lost", []Ballot{{"c", 1, Newcomer}, {"b", 2, Newcomer}}, byA, 1},
		{"one that has lost does not win alone", []Ballot{{"b", 2, Newcomer}, {"b", 2, Newcomer}}, byA, 1},
		{"two machines beat one that has gone", []Ballot{{"b", 2, Newcomer}, {"c", 2, Newcomer}}, byA, 2},
		{"but not two", []Ballot{{"b", 2, Newcomer}, {"c", 2, Newcomer}}, wire.Tally{Answer: 1, Machines: 2}, 1},
		{"a loss settles no draw", []Ballot{{"a", 1, Newcomer}, {"b", 2, Newcomer}, {"c", 2, Newcomer}}, wire.Tally{Machines: 2}, 0},
		{"engines with no answer have no vote", []Ballot{{"a", 1, Newcomer}, {"b", 0, 1}, {"c", 0, 2}}, none, 1},
	} {
		for range 2 {
			if got := (Poll{c.ballots, []wire.Tally{c.earlier}}).Winner(); got.Answer != c.want {
				t.Errorf("%s: the answer is %d, want %d", c.name, got.Answer, c.want)
			}
			slices.Reverse(c.ballots)
		}
	}
}

func TestLead(t *testing.T) {
	poll := Poll{Ballots: []Ballot{{"a", 1, 0}, {"b", 1, 0}, {"c", 2, 0}}}
	for _, c := range []struct {
		unheard []string
		want    int
	}{{nil, 1}, {[]string{"c", "c"}, 1}, {[]string{"a"}, 0}, {[]string{"d", "d"}, 0}, {[]string{"d", "e"}, -1}} {
		if votes, lead := poll.Lead(c.unheard...); votes != 2 || lead != c.want {
			t.Errorf("with %q unheard, %d votes lead by %d, want 2 and %d", c.unheard, votes, lead, c.want)
		}
	}
}
