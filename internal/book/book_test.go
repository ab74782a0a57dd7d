package book_test

import (
	"encoding/hex"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"fernhollow.example/baton/internal/book"
)

// sign takes words such as "a1", for a process on machine a that gives the digest 1. With a "!", it is the eldest.
func sign(b book.Book, seed uint64, words string) book.Book {
	var signatures []book.Signature
	for word := range strings.FieldsSeq(words) {
		signatures = append(signatures, book.Signature{Host: word[:1], Digest: uint64(word[1] - '0'), Eldest: len(word) > 2})
	}
	return b.Sign(map[uint64][]book.Signature{seed: signatures})
}

// written has a page that is signed several times. Commas part those.
func written(history string) (b book.Book) {
	for words := range strings.SplitSeq(history, ",") {
		b = sign(b, book.FirstSeed, words)
	}
	return b
}

func TestWhichAnswerIsRight(t *testing.T) {
	for _, test := range []struct {
		history     string
		right       uint64
		final, tied bool
	}{
		{history: "a1", right: 1},
		{history: "a1 b1 c1", right: 1, final: true},
		{history: "a1 a1 a1", right: 1},
		{history: "a1, b1, c1", right: 1},                   // never at one time
		{history: "a1, b2", right: 1, tied: true},           // the first wins a tie
		{history: "a1, b2, c2", right: 1, tied: true},       // also against machines that come one at a time
		{history: "a1 b2", tied: true},                      // neither was first
		{history: "a1 b2!", right: 2, tied: true},           // the eldest counts as first
		{history: "a1, b2 c2", right: 2},                    // more machines
		{history: "a1, b2 b2 b2", right: 1, tied: true},     // more processes of another machine
		{history: "a1, a2 a2", right: 2},                    // more processes of the only one
		{history: "a1 b1, c2 d2 e2", right: 2, final: true}, // two are not final
		{history: "a1 b1 c1, d2 e2 f2 g2", right: 1, final: true},
		{history: "a1 b1 c1 d2 e2 f2 g2", right: 2, final: true},
		{history: "a1 b1 c1 d2 e2 f2", tied: true},
		{history: "a1 b1 c1 d2 e2 f2, a1 b1 c1 g1", right: 1, final: true},
		{history: "a1, b2, b3, b4, b5, b6, b7, b8, b9, c2 d2", right: 2},
	} {
		page := written(test.history).Page(book.FirstSeed)
		if page.Right() != test.right || page.Final() != test.final || page.Tied() != test.tied {
			t.Errorf("after %q, right is %d, final %t and tied %t", test.history, page.Right(), page.Final(), page.Tied())
		}
	}
}

func TestCopiesThatWereWrittenApart(t *testing.T) {
	for _, test := range []struct {
		ours, theirs string
		right        uint64
	}{
		{"a1", "b2", 0},
		{"a1, b2", "b2", 1},
		{"a1 b1 c1", "d2 e2", 1},
		{"a1 b1 c1", "d2 e2 f2", 0},
		{"a1 b1 c1", "d2 e2 f2 g2", 2},
	} {
		ours, theirs := written(test.ours), written(test.theirs)
		for _, joined := range []book.Book{ours.With(theirs), theirs.With(ours)} {
			if right := joined.Page(book.FirstSeed).Right(); right != test.right {
				t.Errorf("%q with %q has %d right", test.ours, test.theirs, right)
			}
		}
	}
}

func TestAMachineThatWasOutnumberedLosesItsOtherPages(t *testing.T) {
	b := sign(sign(written("a1"), 2, "a1"), 3, "a1 b1")
	b = sign(b, book.FirstSeed, "b2 c2")
	if alone, backed := sign(b, 2, "b2").Page(2), sign(b, 3, "c2 d2").Page(3); alone.Right() != 2 || backed.Right() != 1 {
		t.Errorf("the page that it signed alone is %+v, and the other %+v", alone, backed)
	}
}

func TestTheEldestWinsATieWithAPeerThatWroteThePage(t *testing.T) {
	drafted := sign(written("a1! b1"), 2, "b2")
	if present, gone := sign(drafted, 2, "a1! b2").Page(2), sign(drafted, 2, "a1!").Page(2); present.Right() != 1 || gone.Right() != 2 {
		t.Errorf("beside the writer the page is %+v, and without it %+v", present, gone)
	}
	if page := sign(sign(drafted, 2, "a1! b2"), 2, "a1! b2 c2").Page(2); page.Right() != 2 {
		t.Errorf("with a third machine it is %+v", page)
	}
}

func TestAnErasureOutlastsOlderCopiesUnlessThoseAreFinal(t *testing.T) {
	old := sign(written("a1"), 2, "a1")
	erased := old.Erase(func(book.Page) bool { return true })
	if joined := old.With(erased); !joined.Page(2).Blank() || !erased.With(old).Page(2).Blank() || joined.Page(book.FirstSeed).Blank() {
		t.Errorf("the book is %+v", joined)
	}
	final, rewritten := sign(old, 2, "a1 b1 c1"), sign(erased, 2, "d2 e2")
	if final.With(rewritten).Page(2).Right() != 1 || rewritten.With(final).Page(2).Right() != 1 {
		t.Error("a final page was erased")
	}
}

func TestMoreSignaturesOnAFinalPageAreNoNews(t *testing.T) {
	ours, theirs := written("a1 b1 c1"), written("d1 e1 f1 g1 h2")
	if _, news := theirs.Since(ours); news || ours.Sum() != theirs.Sum() {
		t.Error("two copies that agree would be traded")
	}
	if news, _ := ours.Catch(book.FirstSeed).Since(theirs); !theirs.With(news).Page(book.FirstSeed).Urgent() {
		t.Error("a page that has found a fault is no news")
	}
}

func TestOnlyALaterEditionReplacesABook(t *testing.T) {
	old, cleared := written("a1 b1 c1"), book.Book{Edition: 1}
	next := sign(cleared, book.FirstSeed, "a2")
	if len(old.With(cleared).Pages) > 0 || next.With(old).Page(book.FirstSeed).Right() != 2 {
		t.Error("an earlier edition lives on")
	}
	if other := sign(book.Book{Program: "other"}, 2, "a1"); !old.With(other).Page(2).Blank() {
		t.Error("another build's page got in")
	}
}

func TestAFullBookKeepsItsOldestPagesAndThoseThatFoundAFault(t *testing.T) {
	write := func(random uint64) book.Book {
		b := written("a1")
		for !b.Full() {
			b = sign(b, book.NewSeed(len(b.Pages), random), "a1")
		}
		return b
	}
	ours, last := write(1<<20), book.NewSeed(book.MaxPages-1, 1<<20)
	joined := ours.Catch(last).With(write(2 << 20))
	if len(joined.Pages) != book.MaxPages || joined.Page(last).Blank() || joined.Page(book.NewSeed(1, 2<<20)).Blank() {
		t.Errorf("of %d pages, the last is %+v", len(joined.Pages), joined.Pages[len(joined.Pages)-1])
	}
}

func TestTradingEndsWithCopiesThatAgree(t *testing.T) {
	for seed := range uint64(300) {
		random, copies := rand.New(rand.NewPCG(seed, 0)), make([]book.Book, 3)
		trade := func(from, to int) bool {
			news, exists := copies[from].Since(copies[to])
			copies[to] = copies[to].With(news)
			return exists
		}
		for range 20 {
			words, at := "", random.IntN(3)
			for range 1 + random.IntN(4) {
				words += string([]byte{'a' + byte(random.IntN(5)), '1' + byte(random.IntN(3)), ' '})
			}
			copies[at] = sign(copies[at], 1+random.Uint64N(3), words)
			copies[at] = copies[at].Erase(func(book.Page) bool { return random.IntN(8) == 0 })
			trade(random.IntN(3), random.IntN(3))
		}
		for round, news := 0, true; news; round++ {
			news = false
			for i := range 9 {
				news = trade(i/3, i%3) || news
			}
			if round > 5 {
				t.Fatalf("with seed %d, the trading never ends", seed)
			}
		}
		if copies[0].Sum() != copies[1].Sum() || copies[0].Sum() != copies[2].Sum() {
			t.Fatalf("with seed %d, the copies are %+v", seed, copies)
		}
	}
}

func TestAStoredBookOpensAndADamagedOneDoesNot(t *testing.T) {
	b := sign(written("a1, b2 c2").Catch(book.FirstSeed), 2, "a3")
	b.Edition, b.Program = 7, "p"
	stored := book.Encode(b)
	const ofFormat1 = "0101000000070000000000000001000000700200000001000000000000000100020000000100000000000000000143beb7e8" +
		"010200000000000000010202000000000000000000010000000300000000000000000143beb7e801c07b769b"
	if got := hex.EncodeToString(stored); got != ofFormat1 {
		t.Errorf("the stored form has changed to %s", got)
	}
	if books, err := book.Decode(stored); err != nil || !reflect.DeepEqual(books, []book.Book{b}) {
		t.Errorf("it opens as %+v, %v", books, err)
	}
	for at := range stored {
		stored[at] ^= 1
		if _, err := book.Decode(stored); err == nil {
			t.Errorf("it opens with byte %d changed", at)
		}
		if _, err := book.Decode(stored[:at]); err == nil {
			t.Errorf("its first %d bytes open", at)
		}
		stored[at] ^= 1
	}
}
