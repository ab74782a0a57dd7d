package book

import (
	"cmp"
	"hash/crc32"
	"math"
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
	// Caught says that some process has contradicted the page. Every other must then answer it.
	Caught bool
	// Erasures counts the times that the page was made blank, since those who had signed it turned out to be wrong.
	Erasures uint8
	// Answers are in the order of their digests. There is at most one, unless machines have differed.
	Answers []Answer
}

// Answer is a result, with the most backing that it has had at one time.
type Answer struct {
	Digest uint64
	Backing
	// Junior says that it loses a tie: another answer was there first, or is that of an older process.
	Junior bool
}

// Backing counts those that give an answer.
type Backing struct {
	Machines uint8
	// Host and Processes are set if there is only one machine. They decide between answers that are all from there.
	Host      uint32
	Processes uint8
}

// Signature is one process's answer.
type Signature struct {
	Host   string
	Digest uint64
	// Eldest marks the process that has served for longest. It wins a tie with a peer, whichever of them wrote the page.
	Eldest bool
}

func hostSum(host string) uint32 { return crc32.ChecksumIEEE([]byte(host)) }

// backingOf counts the signatures that have a digest.
func backingOf(digest uint64, signatures []Signature) Backing {
	var hosts []string
	for _, s := range signatures {
		if s.Digest == digest {
			hosts = append(hosts, s.Host)
		}
	}
	processes := len(hosts)
	slices.Sort(hosts)
	if hosts = slices.Compact(hosts); len(hosts) != 1 {
		return Backing{Machines: uint8(min(len(hosts), math.MaxUint8))}
	}
	return Backing{Machines: 1, Host: hostSum(hosts[0]), Processes: uint8(min(processes, Quorum))}
}

func (b Backing) outnumbers(other Backing) bool {
	return b.Machines > other.Machines || b.Machines == 1 && other.Machines == 1 && b.Host == other.Host && b.Processes > other.Processes
}

func (a Answer) beats(other Answer) bool {
	return a.outnumbers(other.Backing) || !other.outnumbers(a.Backing) && !a.Junior && other.Junior
}

// Blank reports whether the page has no signature.
func (p Page) Blank() bool { return len(p.Answers) == 0 }

// Right returns the digest that an engine must give. It is 0 if the page is blank, or no answer beats all the others.
func (p Page) Right() uint64 { return p.right().Digest }

func (p Page) right() Answer {
	if len(p.Answers) == 1 {
		return p.Answers[0]
	}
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

// Tied reports whether the page has several answers, and none with more backing than every other.
func (p Page) Tied() bool {
	right := p.right()
	return len(p.Answers) > 1 && slices.ContainsFunc(p.Answers, func(other Answer) bool { return other != right && !right.outnumbers(other.Backing) })
}

// Final reports whether the page takes no more signatures.
func (p Page) Final() bool { return p.right().Machines >= Quorum && !p.Tied() }

// Urgent reports whether every process is to answer the page at once, and a newcomer before it gets work.
func (p Page) Urgent() bool { return p.Caught || p.Tied() }

// Refutes reports whether a process that gives a digest must get no work.
func (p Page) Refutes(digest uint64) bool { return digest != 0 && !p.Blank() && digest != p.Right() }

// Outnumbers reports whether the right answer has more backing than a digest.
func (p Page) Outnumbers(digest uint64) bool { return p.right().outnumbers(p.answer(digest).Backing) }

// Includes reports whether the page has all that a signature could add, as it soon does in a fleet on one machine.
func (p Page) Includes(s Signature) bool {
	right := p.right()
	return right.Digest == s.Digest && (p.Final() || right.Processes == Quorum && right.Host == hostSum(s.Host))
}

// RestsOn reports whether some signatures make up all the backing of the right answer.
func (p Page) RestsOn(signatures []Signature) bool {
	right := p.right()
	return right.Digest != 0 && backingOf(right.Digest, signatures) == right.Backing
}

// RestsOnOneMachine reports whether the right answer may be a faulty machine's.
func (p Page) RestsOnOneMachine() bool { return p.right().Machines == 1 }

// with keeps a final page as it is if the other agrees, so that later signatures are no news to anyone.
func (p Page) with(other Page) Page {
	joined := Page{Seed: p.Seed, Caught: p.Caught || other.Caught, Erasures: max(p.Erasures, other.Erasures)}
	for _, page := range []Page{p, other} {
		if page.Erasures == joined.Erasures || page.Final() {
			for _, a := range page.Answers {
				joined.add(a)
			}
		}
	}
	for len(joined.Answers) > maxAnswers {
		right := joined.right()
		weakest := slices.MinFunc(slices.DeleteFunc(slices.Clone(joined.Answers), func(a Answer) bool { return a == right }), compareBacking)
		joined.Answers = slices.DeleteFunc(joined.Answers, func(a Answer) bool { return a == weakest })
	}
	if p.Final() && joined.Final() && joined.Right() == p.Right() {
		joined.Answers, joined.Erasures = p.Answers, p.Erasures
	}
	return joined
}

func compareBacking(a, b Answer) int {
	return cmp.Or(cmp.Compare(a.Machines, b.Machines), cmp.Compare(a.Processes, b.Processes))
}

// add is for a page that is not shared yet.
func (p *Page) add(a Answer) {
	at, exists := slices.BinarySearchFunc(p.Answers, a, func(a, b Answer) int { return cmp.Compare(a.Digest, b.Digest) })
	if !exists {
		p.Answers = slices.Insert(p.Answers, at, a)
		return
	}
	known := &p.Answers[at]
	if known.Junior = known.Junior || a.Junior; compareBacking(a, *known) > 0 {
		known.Backing = a.Backing
	}
}

func (p Page) equal(other Page) bool {
	return p.Caught == other.Caught && p.Erasures == other.Erasures && slices.Equal(p.Answers, other.Answers)
}

// essence leaves out what two copies may differ in for good.
func (p Page) essence() Page {
	if p.Final() {
		p.Answers, p.Erasures = []Answer{{Digest: p.Right()}}, 0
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
	var eldest uint64
	if at := slices.IndexFunc(signatures, func(s Signature) bool { return s.Eldest }); at >= 0 {
		eldest = signatures[at].Digest
	}
	// The first page is older than the eldest's admission, so that cannot have been slow to answer it.
	eldestLeads := eldest != 0 && (p.Blank() || p.Seed != FirstSeed && len(p.Answers) == 1 && p.RestsOn(signatures))
	news := Page{Erasures: p.Erasures}
	for _, s := range signatures {
		if news.answer(s.Digest).Digest != 0 {
			continue
		}
		a := Answer{Digest: s.Digest, Backing: backingOf(s.Digest, signatures), Junior: !p.Blank() && p.answer(s.Digest).Digest == 0}
		if eldestLeads {
			a.Junior = s.Digest != eldest
		}
		news.add(a)
	}
	return p.with(news)
}
