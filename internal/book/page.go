package book

import (
	"cmp"
	"hash/crc32"
	"slices"
)

const (
	// Quorum is how many machines make an answer final.
	Quorum = 3
	// maxAnswers is how many a page keeps. Beyond that, those with the least backing go.
	maxAnswers = 8
)

// Page is all that is known of one input.
type Page struct {
	Seed uint64
	// Caught says that some process has failed on the page. Every other must then answer it.
	Caught bool
	// Answers are in the order of their digests. There is only one, unless machines have differed.
	Answers []Answer
}

// Answer is a result, with the most backing that it has had at one time.
type Answer struct {
	Digest   uint64
	Machines uint8
	// Host and Processes are set if there was only one machine. They decide between answers that are all from there.
	Host      uint32
	Processes uint8
	Rank      Rank
}

// Rank decides between answers that have the same backing. The lower wins.
type Rank uint8

// The ranks. An answer only moves down this list.
const (
	Original    Rank = iota
	Challenger       // another answer was there before it
	Discredited      // its machines may be those that were outnumbered on another page
)

// Signature is one process's answer.
type Signature struct {
	Host   string
	Digest uint64
	// Serving says that the process gets work. On a blank page, such processes count as having come first.
	Serving bool
}

func (a Answer) outnumbers(other Answer) bool {
	return a.Machines > other.Machines || a.Machines == 1 && other.Machines == 1 && a.Host == other.Host && a.Processes > other.Processes
}

func (a Answer) beats(other Answer) bool {
	return a.outnumbers(other) || !other.outnumbers(a) && a.Rank < other.Rank
}

func (a Answer) compareBacking(other Answer) int {
	return cmp.Or(cmp.Compare(a.Machines, other.Machines), cmp.Compare(a.Processes, other.Processes))
}

// Blank reports whether nobody has signed the page.
func (p Page) Blank() bool { return len(p.Answers) == 0 }

// Right returns the digest that an engine must give. It is 0 if the page is blank, or no answer beats all the others.
func (p Page) Right() uint64 { return p.right().Digest }

func (p Page) right() Answer {
	for _, a := range p.Answers {
		if !slices.ContainsFunc(p.Answers, func(other Answer) bool { return other != a && !a.beats(other) }) {
			return a
		}
	}
	return Answer{}
}

func (p Page) answer(digest uint64) Answer {
	if at := slices.IndexFunc(p.Answers, func(a Answer) bool { return a.Digest == digest }); at >= 0 {
		return p.Answers[at]
	}
	return Answer{}
}

// Tied reports whether no answer has more backing than every other. A rank may still make one of them right.
func (p Page) Tied() bool {
	right := p.right()
	return slices.ContainsFunc(p.Answers, func(other Answer) bool { return other != right && !right.outnumbers(other) })
}

// Final reports whether the page takes no more signatures.
func (p Page) Final() bool { return p.right().Machines >= Quorum && !p.Tied() }

// Urgent reports whether every process is to answer the page at once, and a newcomer before it gets work.
func (p Page) Urgent() bool { return p.Caught || p.Tied() }

// Refutes reports whether a process that gives a digest must get no work.
func (p Page) Refutes(digest uint64) bool { return digest != 0 && !p.Blank() && digest != p.Right() }

// Outnumbers reports whether the right answer has more backing than another digest.
func (p Page) Outnumbers(digest uint64) bool {
	return p.Right() != 0 && p.right().outnumbers(p.answer(digest))
}

// with keeps a final page as it is if the other agrees, so that later signatures are no news to anyone.
func (p Page) with(other Page) Page {
	joined := Page{Seed: p.Seed, Caught: p.Caught || other.Caught, Answers: slices.Clone(p.Answers)}
	for _, a := range other.Answers {
		at, exists := slices.BinarySearchFunc(joined.Answers, a, func(a, b Answer) int { return cmp.Compare(a.Digest, b.Digest) })
		if !exists {
			joined.Answers = slices.Insert(joined.Answers, at, a)
			continue
		}
		known := joined.Answers[at]
		joined.Answers[at] = slices.MaxFunc([]Answer{known, a}, Answer.compareBacking)
		joined.Answers[at].Rank = max(known.Rank, a.Rank)
	}
	for len(joined.Answers) > maxAnswers {
		weakest := slices.MinFunc(joined.Answers, func(a, b Answer) int { return cmp.Or(cmp.Compare(a.Machines, b.Machines), cmp.Compare(b.Rank, a.Rank)) })
		joined.Answers = slices.DeleteFunc(joined.Answers, func(a Answer) bool { return a == weakest })
	}
	if p.Final() && joined.Final() && joined.Right() == p.Right() {
		joined.Answers = p.Answers
	}
	return joined
}

func (p Page) equal(other Page) bool {
	return p.Caught == other.Caught && slices.Equal(p.Answers, other.Answers)
}

// essence leaves out what two copies may differ in for good.
func (p Page) essence() Page {
	if p.Final() {
		p.Answers = []Answer{{Digest: p.Right()}}
	}
	p.Answers = slices.Clone(p.Answers)
	for i := range p.Answers {
		p.Answers[i].Host = 0
	}
	return p
}

func (p Page) signed(signatures []Signature) Page {
	if p.Final() {
		return p
	}
	var answers []Answer
	someServe := slices.ContainsFunc(signatures, func(s Signature) bool { return s.Serving })
	for _, s := range signatures {
		if slices.ContainsFunc(answers, func(a Answer) bool { return a.Digest == s.Digest }) {
			continue
		}
		a, serves := count(s.Digest, signatures)
		if p.answer(s.Digest).Digest == 0 && (!p.Blank() || someServe && !serves) {
			a.Rank = Challenger
		}
		answers = append(answers, a)
	}
	return p.with(Page{Answers: answers})
}

// count returns the backing of one digest, and whether a process that serves is part of it.
func count(digest uint64, signatures []Signature) (a Answer, serves bool) {
	var hosts []string
	for _, s := range signatures {
		if s.Digest == digest {
			hosts, serves = append(hosts, s.Host), serves || s.Serving
		}
	}
	processes := len(hosts)
	slices.Sort(hosts)
	if hosts = slices.Compact(hosts); len(hosts) > 1 {
		return Answer{Digest: digest, Machines: uint8(min(len(hosts), 255))}, serves
	}
	return Answer{Digest: digest, Machines: 1, Host: crc32.ChecksumIEEE([]byte(hosts[0])), Processes: uint8(min(processes, Quorum))}, serves
}
