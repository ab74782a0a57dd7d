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

const lifetime = 2 * time.Minute

// New returns a ticket for a first try.
func New() string { return fmt.Sprint(time.Now().Unix(), "-", rand.Uint64()) }

// Time returns a ticket's Unix time, and whether the ticket counts now.
func Time(text string) (seconds uint32, counts bool) {
	stamp, _, _ := strings.Cut(text, "-")
	parsed, err := strconv.ParseUint(stamp, 10, 32)
	return uint32(parsed), err == nil && time.Since(time.Unix(int64(parsed), 0)).Abs() <= lifetime
}

// Mark stands for a ticket where anyone may read it.
func Mark(text string) uint32 { return crc32.ChecksumIEEE([]byte(text)) }
