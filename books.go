package baton

import (
	"context"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/book"
	"fernhollow.example/baton/internal/book/keeper"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file keeps a gateway's books of answers in the directory and in its folder, so that they outlast every process.

// keepBooks returns once the gateway has the books in its folder. known ends when it has the directory's too.
func (g *Gateway) keepBooks() (known context.Context) {
	config, n := g.process.Config, g.process.Node
	if clerk, ok := config.Directory.(directory.Clerk); ok && g.config.Folder != "" {
		file := keeper.NewFile(g.config.Folder, clerk.Location(), g.fingerprint)
		saved, err := file.Load()
		if err != nil {
			config.Logger.Warn("cannot read the saved books of answers", "error", err)
		}
		g.takeBooks(slices.All(saved))
		go g.keepSavingBooks(file)
	}
	known, setKnown := context.WithCancel(n.Context())
	if store, ok := config.Directory.(directory.BookStore); ok {
		go g.followBooks(keeper.New(store, g.fingerprint, g.spec.Stages, config.Logger), setKnown)
	} else {
		setKnown()
	}
	return known
}

func (g *Gateway) takeBooks(stored iter.Seq2[int, book.Book]) {
	g.process.Node.Do(func(clock.Time) {
		for stage, b := range stored {
			g.owner.TakeBook(stage, b)
		}
	})
}

// books also returns how many gateways keep the same ones.
func (g *Gateway) books() (books []book.Book, gateways int) {
	g.process.Node.Inspect(func(clock.Time) { books, gateways = g.owner.Books(), g.owner.Gateways() })
	return books, gateways
}

// followBooks leaves a read or a write that fails to the next round. The node already reports the directory's outages.
func (g *Gateway) followBooks(k *keeper.Keeper, setKnown func()) {
	urgent := false
	for ctx, ticks := g.process.Node.Context(), time.Tick(keeper.Every); ; {
		if changed, err := k.Read(ctx); err == nil {
			if len(changed) > 0 {
				g.takeBooks(maps.All(changed))
			}
			setKnown()
			if books, gateways := g.books(); urgent || keeper.HasTurn(gateways, rand.Float64()) {
				_ = k.Write(ctx, books)
			}
		}
		select {
		case <-ticks:
			urgent = false
		case <-g.bookCaught:
			urgent = true
		case <-ctx.Done():
			return
		}
	}
}

// noteBookCaught has the books stored at once, since the faulty machine may be about to restart.
func (g *Gateway) noteBookCaught() {
	select {
	case g.bookCaught <- struct{}{}:
	default:
	}
}

func (g *Gateway) keepSavingBooks(file *keeper.File) {
	failing := false
	for ctx, ticks := g.process.Node.Context(), time.Tick(keeper.Every); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		books, _ := g.books()
		err := file.Save(books)
		if err != nil && !failing {
			g.process.Config.Logger.Warn("cannot save the books of answers, which a restart needs if the directory is away", "error", err)
		}
		failing = err != nil
	}
}
