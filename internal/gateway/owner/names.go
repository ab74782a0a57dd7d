package owner

import (
	"fmt"
	"slices"

	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// Names are the hashes by which holders and other gateways know a request's tokens.
type Names struct {
	// Request stands for the client, the prompt and the fields. Without a field that engines fail on, a prompt is another request.
	Request wire.Key
	// Chunks name each whole chunk of the history. There are none if no other request could share them.
	Chunks []wire.Key
	root   wire.Key
	shared bool
}

// NameRequest fills in a request's names. It takes time in proportion to the prompt, and needs no lock.
// ownSeed means that the client chose the seed, and so may choose it again.
func NameRequest(r *Request, spec model.Spec, ownSeed bool) {
	client := wire.Key{}.Next(fmt.Appendf(nil, "client %q", r.Client))
	r.Names = Names{Request: client.Next(wire.BytesOf(r.Prompt)), shared: (spec.StateIgnoresSampling || ownSeed) && !spec.NoExport}
	if r.Sampling.Fields != "" {
		r.Names.Request = r.Names.Request.Next([]byte(r.Sampling.Fields))
	}
	r.Names.root = client.Next([]byte(r.Sampling.Fields.Only(spec.StateFields)))
	if !spec.StateIgnoresSampling {
		r.Names.root = client.Next(fmt.Appendf(nil, "sampling %v", r.Sampling))
	}
	size := wire.ChunkPositions(spec)
	whole := len(r.Prompt) / size * size
	r.Names.extend(wire.BytesOf(r.Prompt[:whole]), size)
	r.Names.extend(wire.BytesOf(slices.Concat(r.Prompt[whole:], r.Seen)), size)
}

// extend names the whole chunks in some tokens, which follow the chunks that have a name.
func (n *Names) extend(tokens []byte, chunkPositions int) {
	for size := chunkPositions * model.TokenBytes; n.shared && len(tokens) >= size && len(n.Chunks) < wire.MaxKeys; tokens = tokens[size:] {
		last := n.root
		if len(n.Chunks) > 0 {
			last = n.Chunks[len(n.Chunks)-1]
		}
		n.Chunks = append(n.Chunks, last.Next(tokens[:size]))
	}
}

// Keys name the chunks of the history that holders may have stored.
func (g *Generation) Keys() []wire.Key { return g.keysToFind() }

func (g *Generation) keysToFind() []wire.Key {
	if g.afresh {
		return g.left.keys
	}
	return g.names.Chunks
}

// keysToKeep names the history. Until a resume's first token, its stages may have followed another after the prompt.
func (o *Owner) keysToKeep(g *Generation) []wire.Key {
	if !g.names.shared || !o.config.Policy.Keeps(g) {
		return nil
	}
	if g.earlier.Generation != 0 && g.Fresh() {
		return wire.PromptKeys(o.config.Spec, g.names.Chunks, g.prompt)
	}
	size := wire.ChunkPositions(o.config.Spec)
	named := len(g.names.Chunks) * size
	tokens := make([]byte, (g.Length()-named)*model.TokenBytes)
	g.history.CopyTo(tokens, named, g.Length()-named)
	g.names.extend(tokens, size)
	return g.names.Chunks
}
