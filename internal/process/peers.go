package process

import (
	"context"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
)

// peersPatience is how long the directory has to say whether a stage has peers. Streams are waiting.
const peersPatience = 500 * time.Millisecond

// MayHavePeer is false only if the directory lists no other process that could take the work of a stage with some info.
func (p *Process) MayHavePeer(ctx context.Context, ours roster.Info) bool {
	ctx, cancel := context.WithTimeout(ctx, peersPatience)
	defer cancel()
	holders, err := firstView(ctx, p.Config.Directory, ours.ModelName+"/")
	own := p.Node.Name()
	return err != nil || slices.ContainsFunc(holders, func(holder directory.Change) bool {
		theirs, _ := roster.Decode(holder.Record)
		alike := theirs.Role == roster.Stage && theirs.Model == ours.Model && theirs.Protocol == ours.Protocol && theirs.Stage == ours.Stage
		return alike && !holder.Gone && holder.Name != own
	})
}
