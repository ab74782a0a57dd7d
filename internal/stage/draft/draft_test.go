package draft

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/model"
)

var cheap = Costs{Pass: 20 * time.Millisecond, Draft: time.Millisecond}

func (d *Drafter) follow(history []model.Token, prompt int) *Drafter {
	d.Extend(len(history), prompt, func(place int) model.Token { return history[place] })
	return d
}

func TestDraftsGoOnAsTheLongestMatchDid(t *testing.T) {
	for name, test := range map[string]struct{ history, want []model.Token }{
		"a quotation":           {[]model.Token{1, 2, 3, 4, 5, 6, 7, 8, 9, 4, 0, 1, 2, 3, 4}, []model.Token{5, 6, 7}},
		"the later of two":      {[]model.Token{1, 2, 3, 4, 4, 4, 1, 2, 3, 5, 6, 7, 1, 2, 3}, []model.Token{5, 6, 7}},
		"a cycle":               {[]model.Token{9, 1, 2, 1, 2, 1, 2}, []model.Token{1, 2, 1}},
		"a token that is new":   {[]model.Token{1, 2, 3, 1, 2, 4}, nil},
		"a prompt of one token": {[]model.Token{1}, nil},
	} {
		for _, prompt := range []int{1, len(test.history)} {
			if got := new(Drafter).follow(test.history, prompt).Append(nil, 3, Costs{Pass: time.Second}); !slices.Equal(got, test.want) {
				t.Errorf("%s, after a prompt of %d: got %v, want %v", name, prompt, got, test.want)
			}
		}
	}
}

func TestDraftsStopWhileTheyAreWrongAndThenReturn(t *testing.T) {
	random, d := rand.New(rand.NewPCG(1, 2)), new(Drafter)
	var history []model.Token
	draftsOver := func(tokens int, next func() model.Token) (count int) {
		for range tokens {
			history = append(history, next())
			count += len(d.follow(history, 1).Append(nil, 8, cheap))
		}
		return count
	}
	noise := func() model.Token { return random.Uint32N(100) }
	draftsOver(1000, noise)
	if count := draftsOver(1000, noise); count > 200 {
		t.Errorf("1,000 random tokens got %d drafts", count)
	}
	if count := draftsOver(50, func() model.Token { return history[len(history)-1500] }); count < 40*8 {
		t.Errorf("50 quoted tokens got %d drafts", count)
	}
}

func TestDearDraftsMustBeSurer(t *testing.T) {
	history := []model.Token{1, 2, 3, 4, 5, 6, 7, 8, 9, 1, 2, 3}
	d := new(Drafter).follow(history, len(history))
	dear := Costs{Pass: 20 * time.Millisecond, Draft: 18 * time.Millisecond}
	if few, many := d.Append(nil, 8, dear), d.Append(nil, 8, cheap); len(few) > 0 || len(many) < 2 {
		t.Errorf("a match of three tokens got the drafts %v where they are dear, and %v where they are cheap", few, many)
	}
}
