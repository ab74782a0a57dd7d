// Package control has what operators set while a cluster runs: cordons, and the shares of model versions.
//
// The directory keeps them as one value. A gateway obeys and saves the newest value that it has seen: there, in its
// folder, at another gateway or from a command. It puts that back if the directory has lost it. Proxies hear of shares from gateways.
package control

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/base/portion"
)

const (
	formatVersion = 1
	// maxBytes is room for about a thousand cordons. Every gateway reads them all several times a second.
	maxBytes = 64 << 10
)

// Place is a host or a zone. One of the two is set.
type Place struct {
	Host string `json:"host,omitempty"`
	Zone string `json:"zone,omitempty"`
}

// Has reports whether a process is at the place.
func (p Place) Has(host, zone string) bool {
	return p != Place{} && (p == Place{Host: host} || p == Place{Zone: zone})
}

func (p Place) String() string {
	if p.Host != "" {
		return "host " + p.Host
	}
	return "zone " + p.Zone
}

// Controls are the operators' settings.
type Controls struct {
	// Serial rises with each change. It starts from the time, so that it also rises after a wipe.
	Serial int64 `json:"serial,omitempty"`
	// Cordons are the places whose processes get no work.
	Cordons []Place `json:"cordons,omitempty"`
	// Shares gives some versions their percentage of their model's conversations.
	Shares map[string]float64 `json:"shares,omitempty"`
	// Ranges says which conversations those are. Earlier releases stored none.
	Ranges map[string]portion.Portion `json:"ranges,omitempty"`
	// Models has the model of each version with a share, which may be down. Earlier releases stored none.
	Models map[string]string `json:"models,omitempty"`
	// Earlier has the last serials that this value was made from, in rising order. An empty directory's is 0.
	Earlier []int64 `json:"earlier,omitempty"`
	// Decided has the serial at which each setting was last set or removed, for the latest ones. Earlier releases stored none.
	Decided map[string]int64 `json:"decided,omitempty"`
}

// SetCordon records a command's word on a place, also if that changes nothing.
func (c *Controls) SetCordon(place Place, cordoned bool) {
	c.decide(place.String())
	if !cordoned {
		c.Cordons = slices.DeleteFunc(c.Cordons, func(p Place) bool { return p == place })
	} else if !slices.Contains(c.Cordons, place) {
		c.Cordons = append(c.Cordons, place)
	}
}

// Cordoned reports whether some cordon covers a process.
func (c Controls) Cordoned(host, zone string) bool {
	return slices.ContainsFunc(c.Cordons, func(p Place) bool { return p.Has(host, zone) })
}

type stored struct {
	Version int `json:"version"`
	Controls
}

func (c Controls) encode() []byte {
	value, _ := json.Marshal(stored{formatVersion, c}) // plain fields cannot fail
	return value
}

func decode(value []byte) (Controls, error) {
	if len(value) == 0 {
		return Controls{}, nil
	}
	var s stored
	if json.Unmarshal(value, &s) != nil || s.Version != formatVersion {
		return Controls{}, fmt.Errorf("the directory's cordons and shares are not in format %d, the one that this program knows", formatVersion)
	}
	return s.Controls, nil
}

// Read returns the present controls.
func Read(ctx context.Context, store directory.ControlStore) (Controls, error) {
	value, err := store.Controls(ctx)
	if err != nil {
		return Controls{}, err
	}
	return decode(value)
}

// Update stores a change, unless that returns an error. It calls change again if another came between.
// It starts from the known controls if the store has lost them.
func Update(ctx context.Context, store directory.ControlStore, known Controls, change func(*Controls) error) (Controls, error) {
	for {
		old, err := store.Controls(ctx)
		if err != nil {
			return known, err
		}
		controls, err := decode(old)
		if err != nil {
			return known, err
		}
		if known.Serial > controls.Serial {
			controls, _ = decode(known.encode()) // a copy
		}
		if err := change(&controls); err != nil {
			return known, err
		}
		controls.succeed()
		value := controls.encode()
		if len(value) > maxBytes {
			return known, fmt.Errorf("cordons and shares would take over %d KiB: remove some first", maxBytes>>10)
		}
		if swapped, err := store.SwapControls(ctx, old, value); err != nil {
			return known, fmt.Errorf("the change may or may not have been stored: %w", err)
		} else if swapped {
			return controls, nil
		}
	}
}
