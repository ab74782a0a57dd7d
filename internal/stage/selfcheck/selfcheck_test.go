package selfcheck

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernhollow.example/baton/internal/book"
	"fernhollow.example/baton/internal/wire"
)

const disputed = 99

// sheetThatAgrees has answered 20 pages, each with its seed.
func sheetThatAgrees() *Sheet {
	s := New(book.FirstSeed, 0, rand.New(rand.NewPCG(1, 2)))
	s.Admit()
	for seed := uint64(book.FirstSeed); seed <= 20; seed++ {
		s.Learn(pageOf(seed))
		s.Take(seed, seed)
	}
	s.TakeNews()
	return s
}

func pageOf(seed uint64) *wire.Pages {
	return &wire.Pages{Whole: true, Book: book.Book{}.Sign(map[uint64][]book.Signature{seed: {{Host: "peer", Digest: seed}}})}
}

// settle has the engine return an error for every input but the disputed one. Such checks come with no pause.
func settle(t *testing.T, s *Sheet, digest uint64) *wire.Answers {
	t.Helper()
	for range Thorough + 2 {
		switch seed, need := s.Next(); {
		case need < Urgent:
			return s.TakeNews()
		case seed == disputed:
			s.Take(seed, digest)
		default:
			s.Take(seed, 0)
		}
	}
	t.Fatal("the checks go on")
	return nil
}

func TestErrorsDoNotKeepADisputeOpen(t *testing.T) {
	s := sheetThatAgrees()
	s.Learn(pageOf(disputed))
	s.Take(disputed, 7)
	if news := settle(t, s, 7); news == nil || !slices.Contains(news.List, wire.Result{Seed: disputed, Digest: 7}) {
		t.Errorf("gateways are told %+v", news)
	}
}

func TestErrorsDoNotSaveAnEngineThatHasGivenTwoAnswers(t *testing.T) {
	s := sheetThatAgrees()
	s.Take(disputed, 7)
	s.Take(disputed, 8)
	if news := settle(t, s, 8); news == nil || news.Failed != disputed {
		t.Errorf("gateways are told %+v", news)
	}
}
