// Package ticket is the text by which a client marks all tries of one request: the Unix time of the
// first, a dash and some random text.
package ticket

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// Header carries a ticket over HTTP.
const Header = "Baton-Ticket"

// FirstHeader says, with any value, that no earlier try with the ticket can have started.
const FirstHeader = "Baton-First-Try"

// CellHeader names the only cell that may run a try, and that any earlier try with the ticket has named too.
// In the answer to a try that cannot run there, it may name a better cell.
const CellHeader = "Baton-Cell"

// Lifetime is how far a ticket's date may be from a gateway's wall clock, for the ticket to count.
const Lifetime = 2 * time.Minute

// New returns a ticket for a first try.
func New() string { return NewAt(time.Now()) }

// NewAt is New by another clock.
func NewAt(now time.Time) string { return fmt.Sprint(now.Unix(), "-", rand.Uint64()) }

// Date returns the time of a ticket's first try, and false if the text is no ticket.
func Date(text string) (time.Time, bool) {
	stamp, _, _ := strings.Cut(text, "-")
	parsed, err := strconv.ParseUint(stamp, 10, 32)
	return time.Unix(int64(parsed), 0), err == nil
}

// Mark stands for a ticket where anyone may read it.
func Mark(text string) uint32 { return crc32.ChecksumIEEE([]byte(text)) }
