// Package cells divides a large fleet, so that each gateway uses a bounded number of stages.
//
// The gateways of a model version share one [Deal], which the directory keeps. A gateway that finds it out of date
// makes a [Draft] of the next, and the first to store one wins. Two gateways have different deals for a moment after
// that, or while one is cut off. They then share some stages, as all gateways of a small fleet do, so no promise rests
// on agreement. See journal/dividing-into-cells.md and journal/one-deal-of-cells.md.
//
// Gateways also keep the deal in their history folders. When machines join, cells are evened out within a minute. Few
// other machines move, and running streams keep their stages. When machines are lost, nothing moves for 5 minutes.
// Meanwhile a cell borrows the next one's replicas of a stage of which it has fewer than two healthy ones, or has them
// all on one machine or in one zone. If a cell has no gateway left, the next cell's gateways take its stages over, with
// or without the directory.
//
// A starting gateway gives 503, also to resumes, until it has reached a stage. In a large fleet it first waits until
// stages stop arriving, for at most a minute.
package cells

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"math/rand/v2"
	"strconv"
)

// Size is the least that a cell has. A fleet is one cell until it has enough for two.
type Size struct {
	// Stages counts all stage processes, and Peers those of any one stage.
	Stages, Peers, Gateways int
	// Machine is the most stages that stay in one cell for sharing a machine. Those of a larger one are dealt by replica.
	Machine int
}

// DefaultSize has a gateway for each of three zones, and at least eight machines to spread over those.
var DefaultSize = Size{Stages: 160, Peers: 16, Gateways: 3, Machine: 20}

const (
	// gatewayRole takes the place of a stage's number.
	gatewayRole = -1
	// byReplica is the seat of a machine that is too large for one cell.
	byReplica = -1
	// maxCells is far more than a directory's nodes can fill.
	maxCells = 1 << 14
)

// Deal says which cell each stage and gateway is in. It never changes once it is made. The zero Deal has one cell.
type Deal struct {
	// Serial rises with each deal that the directory stores.
	Serial uint64 `json:"serial"`
	// Cells is 0 for a fleet that is not divided.
	Cells int `json:"cells"`
	// ID is the same in two deals of which one follows from the other with nobody moved. It is 0 only for one cell.
	ID uint32 `json:"id,omitempty"`
	// Limited means that the stages would fill more cells, but there were too few gateways.
	Limited bool `json:"limited,omitempty"`
	// Fleet is a digest of the members among which the cells were evened out, or 0 if the fleet was still changing.
	Fleet uint64 `json:"fleet,omitempty"`
	// Seats has the cell of each gateway, machine or replica, by a hash of its name.
	Seats map[uint32]int `json:"seats,omitempty"`

	sum uint32 // of the bytes that it was decoded from
}

// Decode reads a stored deal. No bytes are the zero Deal.
func Decode(stored []byte) (deal Deal, err error) {
	if len(stored) == 0 {
		return deal, nil
	}
	if err := json.Unmarshal(stored, &deal); err != nil {
		return Deal{}, fmt.Errorf("read a deal of cells: %w", err)
	}
	valid := (deal.ID != 0) == (deal.Cells > 1) && deal.Cells >= 0 && deal.Cells <= maxCells
	for _, cell := range deal.Seats {
		valid = valid && cell >= byReplica && cell < deal.Cells
	}
	if !valid {
		return Deal{}, errors.New("a deal of cells names a cell that cannot exist")
	}
	deal.sum = crc32.ChecksumIEEE(stored)
	return deal, nil
}

// Encode returns the deal as the directory stores it.
func (d Deal) Encode() []byte {
	stored, _ := json.Marshal(d) // plain fields cannot fail
	return stored
}

// Equal reports whether two deals were decoded from the same bytes, or are both the zero Deal.
func (d Deal) Equal(other Deal) bool {
	return d.Serial == other.Serial && d.Cells == other.Cells && d.sum == other.sum
}

func (d Deal) count() int { return max(d.Cells, 1) }

// position is all that a deal knows of a name.
type position struct {
	role, replica int
	host, zone    string
}

func hashOf(text string) uint32 {
	hash := fnv.New32a()
	hash.Write([]byte(text))
	return hash.Sum32()
}

func (at position) machine() uint32 { return hashOf("host " + at.host) }

// group returns the hash of the members that go to one cell with this one. A machine stays whole unless it is
// large, since a gateway judges its cores, its network and its loss by the stages that it sees there.
func (at position) group(name string, largeMachine bool) uint32 {
	switch {
	case at.role == gatewayRole:
		return hashOf(name)
	case largeMachine:
		return hashOf(strconv.Itoa(at.replica))
	}
	return at.machine()
}

// cellOf returns a member's cell, and whether the deal has a seat for it. One that has come since gets the same
// cell at every gateway, with no word between them.
func (d Deal) cellOf(name string, at position) (cell int, seated bool) {
	if d.count() == 1 {
		return 0, true
	}
	group := at.group(name, d.Seats[at.machine()] == byReplica)
	if cell, seated := d.Seats[group]; seated && cell != byReplica { // hashes may collide
		return cell, true
	}
	return favourite(group, d.Cells, func(int) bool { return true }), false
}

// favourite returns the cell with the highest rendezvous hash, among those that are allowed, or -1.
func favourite(group uint32, count int, allowed func(cell int) bool) int {
	best, highest := -1, uint64(0)
	for cell := range count {
		if score := rand.NewPCG(uint64(group), uint64(cell)).Uint64(); score >= highest && allowed(cell) {
			best, highest = cell, score
		}
	}
	return best
}
