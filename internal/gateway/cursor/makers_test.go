package cursor

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"testing"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// The last release calls a cursor malformed unless it has whole words, and takes an odd last one for the build.
func TestMakersLeaveACursorAsTheLastReleaseReadsIt(t *testing.T) {
	g := gatewayWithSecret("ours")
	g.Stages = 2
	for _, where := range []owner.Whereabouts{
		{Holders: []uint32{1, 2, 0, 4}, Makers: wire.Makers{5}},
		{Holders: []uint32{1, 2, 0, 4}, Makers: wire.Makers{5, 6}, Build: 9},
		{Makers: wire.Makers{5, 6, 7}, Build: 9},
	} {
		request := Request{Prompt: []model.Token{1}, MaxTokens: 9, Resumable: true}
		place, _, _ := g.Start(&request)
		request.Cursor = string(place.Encode(nil, Receipt{Where: where}))
		raw, _ := base64.RawURLEncoding.DecodeString(request.Cursor)
		words := raw[headBytes : len(raw)-checkBytes-signatureBytes]
		var build uint32
		if len(words)%8 != 0 {
			build = binary.LittleEndian.Uint32(words[len(words)-4:])
		}
		if len(words)%4 != 0 || build != where.Build {
			t.Errorf("%+v takes %d bytes, and seems to have the build %d", where, len(words), build)
		}
		_, brought, err := g.Start(&request)
		if err != nil || !slices.Equal(brought.Where.Makers, where.Makers) {
			t.Errorf("%+v comes back as %+v, with %v", where, brought.Where, err)
		}
	}
}

func TestReplayedTokensLeaveACursorAsTheLastReleaseReadsIt(t *testing.T) {
	g := gatewayWithSecret("ours")
	g.Stages = 2
	for _, where := range []owner.Whereabouts{{}, {Holders: []uint32{1, 2, 0, 4}, Build: 9}, {Makers: wire.Makers{5, 6, 7}, Build: 9}} {
		request := Request{Prompt: []model.Token{1}, MaxTokens: 9, Resumable: true}
		place, _, _ := g.Start(&request)
		request.Seen = []model.Token{7, 7, 7}
		place.Advance(request.Seen)
		request.Cursor = string(place.Encode(nil, Receipt{Where: where, Replayed: 2}))
		raw, _ := base64.RawURLEncoding.DecodeString(request.Cursor)
		_, got, err := g.Start(&request)
		if err != nil || raw[0] != 2 || got.Replayed != 2 || got.Where.Build != where.Build || !slices.Equal(got.Where.Makers, where.Makers) {
			t.Errorf("%+v has version %d, and comes back as %+v, with %v", where, raw[0], got, err)
		}
	}
}

func TestACursorKeepsItsScopeApartFromItsMakers(t *testing.T) {
	g := gatewayWithSecret("ours")
	g.Stages = 2
	scope := roster.Scope{Cell: 1 << 14, Deal: 0xffffffff, Reach: 1<<14 - 1}
	for _, where := range []owner.Whereabouts{
		{Scope: scope}, {Holders: []uint32{1, 3, 0, 7}, Scope: roster.Scope{Cell: 1, Deal: 3, FirstDeal: true}, Makers: wire.Makers{5}, Build: 9},
	} {
		request := Request{Prompt: []model.Token{1}, MaxTokens: 9, Resumable: true}
		place, _, _ := g.Start(&request)
		request.Seen = []model.Token{7, 7, 7}
		place.Advance(request.Seen)
		request.Cursor = string(place.Encode(nil, Receipt{Where: where, Replayed: 2}))
		_, got, err := g.Start(&request)
		if err != nil || got.Where.Scope != where.Scope || got.Replayed != 2 || got.Where.Build != where.Build || !slices.Equal(got.Where.Makers, where.Makers) {
			t.Errorf("%+v comes back as %+v, with %v", where, got, err)
		}
		stranger := gatewayWithSecret("theirs")
		stranger.Stages = 2
		if _, got, err = stranger.Start(&request); err != nil || got.Where.Scope.Reach > 1 {
			t.Errorf("an unsigned cursor reaches %d cells, with %v", got.Where.Scope.Reach, err)
		}
	}
}
