package vote

import (
	"slices"
	"testing"
)

func TestCount(t *testing.T) {
	for _, c := range []struct {
		name    string
		ballots []Ballot
		want    uint64
	}{
		{"a lone newcomer wins", []Ballot{{"a", 1, Newcomer}}, 1},
		{"most machines beat the oldest", []Ballot{{"a", 1, 0}, {"b", 2, KeptOut}, {"c", 2, Newcomer}}, 2},
		{"a machine has one vote", []Ballot{{"a", 1, 5}, {"b", 2, Newcomer}, {"b", 2, Newcomer}}, 1},
		{"on one machine, processes vote", []Ballot{{"a", 1, 0}, {"a", 2, 5}, {"a", 2, 6}}, 2},
		{"the older wins a tie", []Ballot{{"a", 1, 5}, {"b", 2, 6}}, 1},
		{"two newcomers both lose a tie", []Ballot{{"a", 1, Newcomer}, {"b", 2, Newcomer}}, 0},
		{"a newcomer beats one that has lost", []Ballot{{"a", 1, Newcomer}, {"b", 2, KeptOut}}, 1},
		{"one that has lost does not win alone", []Ballot{{"b", 2, KeptOut}, {"b", 2, KeptOut}}, 0},
		{"two machines that have lost do", []Ballot{{"b", 2, KeptOut}, {"c", 2, KeptOut}}, 2},
		{"engines with no answer have no vote", []Ballot{{"a", 1, Newcomer}, {"b", 0, 1}, {"c", 0, 2}}, 1},
	} {
		for range 2 {
			if got, _ := Count(c.ballots); got != c.want {
				t.Errorf("%s: the answer is %d, want %d", c.name, got, c.want)
			}
			slices.Reverse(c.ballots)
		}
	}
}
