package baton

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/process"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/wholefile"
)

// This file keeps a gateway's view of the directory in its folder, so that the next one there can start in an outage.

const saveEvery = 2 * time.Second

type savedView struct {
	Location string             `json:"location,omitempty"` // of the directory
	Records  []directory.Record `json:"records"`
	Controls control.Controls   `json:"controls,omitzero"` // only from releases that had no file for them
	Vacated  []link.Peer        `json:"vacated"`
	Deal     json.RawMessage    `json:"deal,omitempty"` // of cells
	Salt     uint64             `json:"salt,omitempty"` // of tickets
}

// stages returns the last known holder of each stage's name.
func (v savedView) stages() []link.Peer {
	all := v.Vacated
	for _, record := range v.Records {
		if info, _ := roster.Decode(record); info.Role == roster.Stage {
			all = append(all, link.PeerOf(record))
		}
	}
	return all
}

// View returns the processes that the gateway knows of, in no order. It outlasts the directory, and has the guests
// that no directory lists. The caller must not change their Meta.
func (g *Gateway) View() []directory.Record {
	records := g.process.Node.Watched()
	for i := range records {
		records[i].Meta = slices.Clone(records[i].Meta)
	}
	return records
}

// viewFile returns "" if there is none. Gateways of several clusters may share a folder.
func (g *Gateway) viewFile() string {
	clerk, ok := g.process.Config.Directory.(directory.Clerk)
	if !ok || g.config.Folder == "" {
		return ""
	}
	return filepath.Join(g.config.Folder, fmt.Sprintf("view-%.8x.json", sha256.Sum256([]byte(clerk.Location()))))
}

func (g *Gateway) keepSavingView() {
	n, path := g.process.Node, g.viewFile()
	var saved []byte
	var failing bool
	for ticks := time.Tick(saveEvery); path != ""; {
		view := savedView{Location: g.process.Config.Directory.(directory.Clerk).Location(), Records: n.Listed(), Salt: g.cursors.Salt()}
		var deal cells.Deal
		n.Inspect(func(clock.Time) { view.Vacated, deal = g.owner.Vacated(), g.owner.Dealt() })
		view.Deal = deal.Encode()
		if text, _ := json.Marshal(view); !bytes.Equal(text, saved) { // plain fields cannot fail
			draft := fmt.Sprintf("%s.%x", path, g.process.Info.Series)
			err := wholefile.Replace(path, draft, text)
			if err == nil {
				saved = text
			} else if !failing {
				g.process.Config.Logger.Warn("cannot save the view that a restart needs if the directory is away", "error", err)
			}
			failing = err != nil
		}
		select {
		case <-ticks:
		case <-n.Context().Done():
			return
		}
	}
}

// hostGuests does all that the gateway does for want of a directory, until it stops. starting ends with its start.
func (g *Gateway) hostGuests(starting context.Context) {
	n := g.process.Node
	clerk, ok := g.process.Config.Directory.(directory.Clerk)
	if !ok {
		return
	}
	if view, err := g.readView(); err == nil {
		g.cursors.OfferSalt(view.Salt)
		n.Do(func(clock.Time) { g.owner.RecallVacated(view.stages()) }) // they may lack the directory, even if this gateway has it
		go g.startAsGuest(starting, view, clerk.LeaseLength())
	} else if !errors.Is(err, fs.ErrNotExist) {
		g.process.Config.Logger.Warn("cannot read the saved view, so the gateway needs the directory to start", "error", err)
	}
	g.bringFleetAlong()
	n.InviteGuests(g.owner.Vacancies, g.owner.UrgentVacancies, func() { g.visit(n.Name(), n.Incarnation(), clerk.LeaseLength()) })
}

func (g *Gateway) readView() (savedView, error) { return readView(g.viewFile()) }

func readView(path string) (view savedView, err error) {
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &view)
	}
	return view, err
}

func (g *Gateway) visit(name string, incarnation uint64, lease time.Duration) {
	// It fails if the gateway has a lease after all, or streams.
	_, _ = g.process.Node.Visit(name, g.process.Info.Encode(), jury.Invitation{Incarnation: incarnation, Lease: lease})
}

// startAsGuest ends the start if the directory stops answering at any point of it.
func (g *Gateway) startAsGuest(starting context.Context, view savedView, lease time.Duration) {
	p := &g.process
	name := g.predecessor(view.Records)
	others := slices.DeleteFunc(view.Records, func(r directory.Record) bool { return r.Name == name })
	for {
		asking, cancel := context.WithTimeout(starting, process.Patience)
		_, err := p.Config.Directory.Lookup(asking, name)
		<-asking.Done()
		if cancel(); starting.Err() != nil {
			return
		}
		if err == nil || errors.Is(err, directory.ErrNotFound) {
			continue
		}
		g.recallDeal(view.Deal)
		p.Node.Recall(others)
		if listed := p.Node.Listed(); len(listed) > 0 {
			g.visit(name, listed[0].Epoch.Incarnation, lease)
		} else if len(view.Vacated) > 0 { // all stages had ended, and may restart where they were
			g.visit(name, view.Vacated[0].Epoch.Incarnation, lease)
		}
		if p.Node.Stats().OnJuryFor > 0 { // as a guest, or with a name and a jury
			p.SetVisiting()
			return
		}
	}
}

// predecessor returns the name that the gateway probably had before it restarted.
func (g *Gateway) predecessor(records []directory.Record) string {
	if g.config.Index != AnyFree {
		return roster.GatewayName(g.config.Index)
	}
	if i := slices.IndexFunc(records, g.isPredecessor); i >= 0 {
		return records[i].Name
	}
	return roster.GatewayName(process.FirstStray)
}
