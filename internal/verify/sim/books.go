package sim

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/book"
	"fernhollow.example/baton/internal/book/keeper"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file stores books of answers, as a real gateway does.

// bookStore is that part of the directory. It never fails, so whoever uses it must be able to reach the directory.
type bookStore struct {
	*memory.Directory
	writes int
}

func newBookStore() bookStore { return bookStore{Directory: memory.New(0)} }

func (s *bookStore) SwapBook(ctx context.Context, name string, version int64, value []byte) (bool, error) {
	s.writes++
	return s.Directory.SwapBook(ctx, name, version, value)
}

// library is one gateway's part in that.
type library struct {
	keeper *keeper.Keeper
	random *rand.Rand
	saved  []book.Book // in its folder
}

func (p *process) keepBooks() {
	w := p.world
	p.library = library{keeper: keeper.New(&w.directory.books, p.info.Model, w.stages, quiet), random: rand.New(rand.NewPCG(uint64(p.pid), 0))}
	for _, old := range w.processes {
		if old.dead && old.name == p.name && !old.folderLost {
			p.library.saved = old.library.saved
		}
	}
	for stage, saved := range p.library.saved {
		p.owner.TakeBook(stage, saved)
	}
	if w.checked {
		w.after(keeper.Every, p.tendBooks)
	}
}

func (p *process) tendBooks() {
	w, l := p.world, &p.library
	p.turn(func(clock.Time) {
		w.after(keeper.Every, p.tendBooks)
		p.tradeBooks(keeper.HasTurn(p.owner.Gateways(), l.random.Float64()))
		l.saved = p.owner.Books()
	})
}

func (p *process) storeBooksSoon() {
	p.world.after(2*p.world.latency, func() { p.turn(func(clock.Time) { p.tradeBooks(true) }) })
}

func (p *process) tradeBooks(mayWrite bool) {
	if !p.world.directory.reachable(p) {
		return
	}
	if p.readBooks(); mayWrite {
		_ = p.library.keeper.Write(context.Background(), p.owner.Books())
	}
}

func (p *process) readBooks() {
	changed, _ := p.library.keeper.Read(context.Background())
	for _, stage := range slices.Sorted(maps.Keys(changed)) {
		p.owner.TakeBook(stage, changed[stage])
	}
}
