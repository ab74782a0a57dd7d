package owner

import (
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/wire"
)

// This file lets a request pass from one gateway to another.

// Fields writes or reads a request, all but Patient, MayQueue and Queued, since each gateway has its own time to wait, and Cell, which keeps it from passing.
func (r *Request) Fields(c *codec.Codec) {
	codec.List(c, &r.Prompt, (*codec.Codec).Uint32)
	codec.List(c, &r.Seen, (*codec.Codec).Uint32)
	c.Count(&r.MaxTokens)
	c.Float(&r.Sampling.Temperature)
	c.Float(&r.Sampling.TopP)
	topK := int64(r.Sampling.TopK) // cursors and stored state are named after it, so it must not be capped
	c.Int64(&topK)
	r.Sampling.TopK = int(topK)
	c.Uint64(&r.Sampling.Seed)
	c.String((*string)(&r.Sampling.Fields))
	c.Flags(&r.IgnoreEndOfText, &r.Resumable, &r.Resumed, &r.Contested, &r.Overflow, &r.Names.shared, &r.Retried, &r.Stops)
	c.Flags(&r.Sought, &r.IsSibling)
	c.Count(&r.Siblings)
	c.Count(&r.NoteBytes)
	c.String(&r.Client)
	c.Float(&r.Weight)
	c.Span(&r.Waited)
	r.Tier.Fields(c)
	r.Earlier.Fields(c)
	wire.KeyFields(c, (*wire.Key)(&r.Tag))
	wire.KeyFields(c, &r.Names.Request)
	wire.KeyFields(c, &r.Names.root)
	codec.List(c, &r.Names.Chunks, wire.KeyFields)
}

// Fields writes or reads the whereabouts.
func (w *Whereabouts) Fields(c *codec.Codec) {
	c.Uint64(&w.Generation)
	codec.List(c, &w.Holders, (*codec.Codec).Uint32)
	c.Uint32(&w.Build)
	codec.List(c, (*[]uint32)(&w.Makers), (*codec.Codec).Uint32)
	w.Scope.Fields(c)
}

// seriesShift leaves the random bits of an id that counting all but never reaches.
const seriesShift = 40

// Series is what the ids of the owner's generations begin with.
func (o *Owner) Series() uint32 { return uint32(o.lastID >> seriesShift) }

// Series is that of the generation's owner.
func (w Whereabouts) Series() uint32 { return uint32(w.Generation >> seriesShift) }

// InSeries is for a try that may have started, and of which only the owner is known. Holders find its state by its tag.
func InSeries(series uint32) Whereabouts {
	return Whereabouts{Generation: uint64(series)<<seriesShift | 1}
}
