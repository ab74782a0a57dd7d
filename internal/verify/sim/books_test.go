package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/book"
	"fernhollow.example/baton/internal/book/keeper"
	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/wire"
)

// These tests are about how the book of answers is written and kept.

// someWriting gives a script's usual engines the time for a few dozen pages.
const someWriting = time.Minute

func quickEngines(s *setup) { s.cost = 50 * time.Microsecond }

// book is the gateway's, of the first stage.
func (s *script) book() book.Book { return s.gateway().owner.Books()[0] }

func (s *script) clearBook() {
	expectNil(s.t, keeper.Clear(s.t.Context(), &s.directory.books, s.gateway().info.Model, 0, time.Unix(0, int64(s.now))))
	s.runFor(2 * keeper.Every)
}

// spoilPages gives a machine a flaw that shows on some of the present pages, and on no other made-up input.
func (s *script) spoilPages(replica int, pages ...book.Page) {
	shows := func(seed uint32) bool {
		return slices.ContainsFunc(pages, func(p book.Page) bool { return uint32(p.Seed) == seed }) || s.requested[seed]
	}
	s.flaws = append(s.flaws, flaw{replica: replica, share: 1, spares: func(seed uint32) bool { return !shows(seed) }})
}

func TestAFleetOfAnySizeWritesItsBookOnce(t *testing.T) {
	t.Parallel()
	for _, shape := range [][2]int{{1, 1}, {3, 2}, {48, 12}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			s := newChecked(t, shape[0], oneCheckedStage, quickEngines, func(s *setup) { s.gateways, s.cellSize = shape[1], cells.Size{Stages: 12, Peers: 12, Gateways: 3} })
			s.runFor(2 * time.Minute)
			stored, err := keeper.Stored(t.Context(), &s.directory.books, s.gateway().info.Model, 0)
			unsigned := func(p book.Page) bool { return shape[0] >= book.Quorum && !p.Final() }
			s.expect(err == nil && stored.Full() && !slices.ContainsFunc(stored.Pages, unsigned), "the directory has %d pages: %v", len(stored.Pages), err)
			writes, messages := s.directory.books.writes, 0
			measured(t, "the book took %d writes", writes)
			s.expect(writes <= 60, "that is too many")
			s.overhear = func(m wire.Message) {
				switch m.(type) {
				case *wire.Pages, *wire.Answers, *wire.Draft, *wire.Check:
					messages++
				}
			}
			s.runFor(time.Minute)
			s.expect(messages == 0, "a calm fleet sent %d messages about it", messages)
			if shape[0] >= book.Quorum {
				s.joinChecked(100, false)
				s.crash(s.processes[0], betweenTurns, false, false)()
				s.runFor(10 * time.Second)
			}
			s.expect(s.directory.books.writes == writes, "it was written %d more times", s.directory.books.writes-writes)
		})
	}
}

func TestAnyOneCopyOfTheBookKeepsAWrongMachineOut(t *testing.T) {
	for _, survivor := range []string{"the directory", "a folder", "a stage", "a gateway"} {
		t.Run(survivor, func(t *testing.T) {
			d := &dispute{script: newChecked(t, 1, oneCheckedStage, quickEngines)}
			d.runFor(20 * time.Second)
			sound, gateway := d.processes[0], d.gateway()
			d.spoilPages(9, d.book().Pages[20])
			if survivor != "a stage" {
				d.kill(sound)
			}
			if gateway.folderLost = survivor != "a folder"; survivor != "a gateway" {
				d.kill(gateway)
			}
			d.runFor(5 * time.Second)
			if survivor != "the directory" {
				d.directory.books = newBookStore()
			}
			bad := d.startStage(9, 0, "", false)
			if survivor != "a gateway" {
				gateway = d.startGateway(0)
			}
			d.after(300*time.Millisecond, d.block(sound, gateway))
			d.expectNoWrongAnswers()
			d.expect(bad.holder.Miscomputes() != nil && len(gateway.owner.Convicted()) == 0, "it was admitted")
			stored, _ := keeper.Stored(t.Context(), &d.directory.books, gateway.info.Model, 0)
			d.expect(len(stored.Pages) > 20, "the directory has %d pages", len(stored.Pages))
		})
	}
}

func TestNoNumberOfMachinesOverturnsAFinalPage(t *testing.T) {
	d := &dispute{script: newChecked(t, 3, oneCheckedStage)}
	d.sound = slices.Clone(d.processes[:3])
	for replica := 3; replica < 10; replica++ {
		d.wrong = append(d.wrong, d.joinChecked(replica, true))
	}
	d.expectRulingsStand()
	d.expectService()
}

// The page is too late in the book for a newcomer's head start. The gateway has no time for its next round of writing.
func TestARestartMustAnswerThePageThatCaughtIt(t *testing.T) {
	d := &dispute{script: newChecked(t, 3, oneCheckedStage)}
	d.runFor(someWriting)
	d.spoilPages(0, d.book().Pages[20])
	d.expect(d.runUntil(time.Hour, func() bool { return d.processes[0].guilt.outAt > 0 }), "it was never found")
	d.runFor(10 * time.Millisecond)
	d.gateway().folderLost = true
	d.kill(d.processes...)
	d.runFor(5 * time.Second)
	d.startGateway(0)
	again := d.joinChecked(0, false)
	d.expect(again.holder.Miscomputes() != nil, "it is not out")
	d.expect(len(d.gateway().owner.Convicted()) == 0, "it was admitted for a moment")
}

func TestAPageThatCatchesOneMachineIsPutToAll(t *testing.T) {
	s := newChecked(t, 3, oneCheckedStage, quickEngines)
	s.runFor(someWriting)
	pair := s.processes[:2]
	for replica := range pair {
		s.spoilPages(replica, s.book().Pages[100])
	}
	s.runUntil(time.Hour, func() bool { return pair[0].guilt.outAt+pair[1].guilt.outAt > 0 })
	s.runFor(newsTime)
	s.expectOut(pair[0].name, pair[1].name)
}

func TestAMachineThatFailsOnItsOwnDraftLeavesAPageForItsRestart(t *testing.T) {
	d := &dispute{script: newChecked(t, 3, oneCheckedStage)}
	d.runFor(10 * time.Second)
	p, known := d.processes[0], len(d.probed[0])
	d.await("a draft", func() bool {
		return slices.Contains(d.probed[0][known:], p.guilt.lastProbed) && !d.hasPage(p.guilt.lastProbed)
	})
	draft := book.Page{Seed: uint64(p.guilt.lastProbed)}
	d.runFor(20 * time.Millisecond)
	d.spoilPages(0, draft)
	d.awaitConviction(p)
	d.kill(p)
	d.runFor(5 * time.Second)
	d.expectOut(d.joinChecked(0, false).name)
}

func (s *script) hasPage(seed uint32) bool {
	return slices.ContainsFunc(s.book().Pages, func(p book.Page) bool { return uint32(p.Seed) == seed })
}

// The flaw shows on no input that the newcomer has computed before its record is written.
func TestANewcomerAnswersPagesBeforeItGetsWork(t *testing.T) {
	s := newChecked(t, 3, oneCheckedStage, quickEngines)
	s.runFor(someWriting)
	s.spoilPages(9, s.book().Pages[100])
	bad := s.joinChecked(9, false)
	s.expectService()
	s.expectOut(bad.name)
	s.expect(s.count(record.Bound, bad)+len(s.gateway().owner.Convicted()) == 0, "it was admitted")
}

func TestAWrongWritersPagesKeepNoSoundMachineOutOnceItHasLost(t *testing.T) {
	d := &dispute{script: newChecked(t, 0, oneCheckedStage)}
	d.wrong = []*process{d.joinChecked(0, true)}
	d.runFor(someWriting)
	d.sound = []*process{d.joinChecked(1, false)}
	d.kill(d.joinChecked(2, false))
	d.runFor(2 * someWriting)
	d.expectRulingsStand()
	d.expectService()
}

// Two sound machines outnumber the writer on a few pages, and are lost before they have signed the rest.
func TestTheOtherPagesOfAWrongWriterThatHasLeftKeepNoSoundMachineOut(t *testing.T) {
	d := &dispute{script: newChecked(t, 0, oneCheckedStage)}
	wrong := d.joinChecked(0, true)
	d.runFor(someWriting)
	d.kill(wrong)
	d.kill(d.joinChecked(1, false), d.joinChecked(2, false))
	d.sound = []*process{d.joinChecked(3, false)}
	d.runFor(2 * someWriting)
	d.expectRulingsStand()
	d.expectService()
}

// The flaw shows on new inputs from the start, and on an old one only later.
func TestPagesThatAMachineWroteAfterItWentWrongBindNoSuccessor(t *testing.T) {
	d := &dispute{script: newChecked(t, 1, oneCheckedStage)}
	d.runFor(10 * time.Second)
	d.flaws = append(d.flaws, flaw{share: 1, spares: d.sparesEarlierInputs()})
	d.runFor(someWriting)
	old, spares := uint32(d.book().Pages[1].Seed), d.flaws[0].spares
	d.flaws[0].spares = func(seed uint32) bool { return seed != old && spares(seed) }
	d.runUntil(time.Hour, func() bool { return d.processes[0].guilt.outAt > 0 })
	d.kill(d.processes[0])
	d.sound = []*process{d.joinChecked(1, false)}
	d.runFor(2 * someWriting)
	d.expectRulingsStand()
	d.expectService()
}

// Two machines differ on a new page. The flaw also shows on every second or sixth one of the pages that both have signed.
func TestANewPageConvictsNobodyBeforeBothSidesHaveRepeatedOldOnes(t *testing.T) {
	for seed := range uint64(24) {
		s := newSeededScript(t, seed, func(s *setup) { s.replicas, s.stages, s.checked, s.ownHosts = 2, 1, true, true })
		s.runFor(someWriting + s.upTo(3*time.Second))
		old, wrong, every := s.book().Pages, int(seed%2), []int{2, 6}[seed/12]
		s.flaws = append(s.flaws, flaw{replica: wrong, share: 1, spares: func(seed uint32) bool {
			at := slices.IndexFunc(old, func(p book.Page) bool { return uint32(p.Seed) == seed })
			return at >= 0 && at%every != 1
		}})
		s.runFor(30 * time.Second)
		measured(t, "%q are out", s.out())
		s.expectOut(s.processes[wrong].name)
	}
}

// The elder's flaw shows on old pages only from the moment that its peer has contradicted it.
func TestTheWinnerOfATieIsCheckedBeforeTheLoserIsConvicted(t *testing.T) {
	s := newChecked(t, 1, oneCheckedStage)
	elder := s.processes[0]
	s.joinChecked(1, false)
	s.runFor(someWriting)
	s.flaws = append(s.flaws, flaw{share: 1, spares: s.sparesEarlierInputs()})
	s.await("a tie", func() bool { return slices.ContainsFunc(s.book().Pages, book.Page.Tied) })
	s.flaws[0].spares = nil
	s.runFor(someWriting)
	s.expectOut(elder.name)
	s.expectService()
}

func TestTwoProcessesOutnumberTheFirstOnTheirOnlyMachine(t *testing.T) {
	s := newChecked(t, 0, oneCheckedStage, func(s *setup) { s.ownHosts = false })
	bad := s.joinChecked(0, true)
	s.joinChecked(1, false)
	s.joinChecked(2, false)
	s.expectOut(bad.name)
	expectNil(t, s.refusal())
}

func TestAMachineThatIsOutnumberedOnANewPageDoesNotWaitForASlowOne(t *testing.T) {
	s := newChecked(t, 4, oneCheckedStage)
	s.runFor(10 * time.Second)
	s.processes[3].engine.slowness = 2000
	s.flaws = append(s.flaws, flaw{share: 1, spares: s.sparesEarlierInputs()})
	s.await("a dispute", func() bool { return slices.ContainsFunc(s.book().Pages, book.Page.Urgent) })
	s.runFor(wire.LongCall + newsTime)
	s.expectOut(s.processes[0].name)
}

// No older page shows the flaw, so only the machines' ages can decide.
func TestTheElderOfTwoMachinesWinsATieOnAPageOfEither(t *testing.T) {
	for seed := range uint64(8) {
		s := newSeededScript(t, seed, func(s *setup) { s.replicas, s.stages, s.checked, s.ownHosts = 1, 1, true, true })
		younger := s.joinChecked(1, false)
		s.runFor(10*time.Second + s.upTo(3*time.Second))
		s.flaws = append(s.flaws, flaw{replica: 1, share: 1, spares: s.sparesEarlierInputs()})
		s.runFor(10 * time.Second)
		measured(t, "%q are out", s.out())
		s.expectOut(younger.name)
	}
}

// The eldest is wrong, and no older page shows that.
func TestATieOnANewPageWaitsForAMachineThatIsSilent(t *testing.T) {
	s := newChecked(t, 1, oneCheckedStage)
	bad, _, third := s.processes[0], s.joinChecked(1, false), s.joinChecked(2, false)
	s.runFor(10 * time.Second)
	s.after(20*time.Second, s.block(third, s.gateway()))
	s.flaws = append(s.flaws, flaw{share: 1, spares: s.sparesEarlierInputs()})
	s.runFor(30 * time.Second)
	s.expectOut(bad.name)
	s.expectService()
}

// Each cell has its own gateways and machines, and those of one cell all have the same fault.
func TestCellsThatWroteOtherAnswersSettleThatThroughTheDirectory(t *testing.T) {
	d := &dispute{script: newChecked(t, 0, oneCheckedStage, func(s *setup) { s.gateways = 2 })}
	apart, others := d.processes[0], d.processes[1]
	var heals []func()
	for replica := range 7 {
		if replica < 3 {
			d.flaws = append(d.flaws, flaw{replica: replica, share: 1})
			d.wrong = append(d.wrong, d.startStage(replica, 0, "", false))
			heals = append(heals, d.block(d.wrong[replica], others))
		} else {
			d.sound = append(d.sound, d.startStage(replica, 0, "", false))
			heals = append(heals, d.block(d.sound[replica-3], apart))
		}
	}
	d.runFor(10 * time.Second)
	d.expectRulingsStand()
	for _, heal := range heals {
		heal()
	}
	d.runFor(5 * time.Second)
	d.expectService()
}

func TestAClearedBookIsWrittenAgainByThoseThatServe(t *testing.T) {
	s := newChecked(t, 3, oneCheckedStage, quickEngines)
	c := s.request(20, 2000)
	s.runFor(5 * time.Second)
	s.clearBook()
	s.spoilSteadily()
	s.flaws[0].replica = 9
	bad := s.joinChecked(9, false)
	s.expectOut(bad.name)
	s.expect(s.book().Edition > 0 && !c.done, "the book is of edition %d, and a stream ended with %v", s.book().Edition, c.err)
	s.finish()
}

// In this seed, a stage's only replica is new, and loses its permit just before its last answers arrive.
func TestANewcomerThatWasBrieflyOutOfReachIsJudged(t *testing.T) {
	t.Parallel()
	if r := Run(205624283, tracer()); !r.OK() {
		t.Fatal(&r)
	}
}
