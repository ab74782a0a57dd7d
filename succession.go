package baton

import (
	"path/filepath"
	"slices"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
)

// This file keeps a fleet whole when all members get new addresses. Its nodes are restarted with those in turn, and the
// rest could never reach the new members. Streams would then resume in a half that lacks their results.

// bringFleetAlong tells the nodes that this gateway's predecessor knew under another directory.
func (g *Gateway) bringFleetAlong() {
	if g.viewFile() == "" {
		return
	}
	paths, _ := filepath.Glob(filepath.Join(g.config.Folder, "view-*.json")) // with an odd name, the folder has none
	for _, path := range paths {
		if view, err := readView(path); err == nil && path != g.viewFile() && slices.ContainsFunc(view.Records, g.isPredecessor) {
			go g.process.Node.BringAlong(view.Location, view.Records)
		}
	}
}

func (g *Gateway) isPredecessor(record directory.Record) bool {
	info, _ := roster.Decode(record)
	return info.Role == roster.Gateway && info.Host == g.process.Info.Host && info.URL == g.process.Info.URL
}
