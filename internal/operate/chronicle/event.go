package chronicle

// Kind says what sort of thing an event is.
type Kind string

// The kinds of events.
const (
	Failover    Kind = "failover"     // generations left stages that had failed
	Drain       Kind = "drain"        // generations left stages that were draining
	Rebalancing Kind = "rebalancing"  // generations moved to even out the load
	StageLost   Kind = "stage-lost"   // the leases of stages ended with no drain
	GatewayLost Kind = "gateway-lost" // the same, of gateways
	MemberDown  Kind = "member-down"  // members of the directory did not serve
	NoDirectory Kind = "no-directory" // the gateway served on while the directory did not answer
	Pause       Kind = "pause"        // the gateway itself did not run
	NoLease     Kind = "no-lease"     // the gateway could not renew its lease
	Outage      Kind = "outage"       // the gateway had no route for any request
	Overload    Kind = "overload"     // the gateway refused requests for lack of room
	Unexplained Kind = "unexplained"  // requests failed or stalled while nothing else happened
)

func (k Kind) planned() bool { return k == Drain || k == Rebalancing }
func (k Kind) moves() bool   { return k == Failover || k.planned() }
func (k Kind) refuses() bool { return k == NoLease || k == Outage || k == Overload }

// stalls reports whether the kind is trouble that holds up any of a gateway's streams.
func (k Kind) stalls() bool { return k == Pause || k == NoLease || k == Outage || k == Unexplained }

// Event is something that one gateway saw. Times are milliseconds since 1970, by its clock.
type Event struct {
	Gateway string `json:"gateway"`
	Kind    Kind   `json:"kind"`
	Reason  string `json:"reason,omitempty"`
	Began   int64  `json:"began"`
	Ended   int64  `json:"ended"`
	// Version rises as the gateway learns more.
	Version  int       `json:"version"`
	Subjects []Subject `json:"subjects,omitempty"`
	Cost     Cost      `json:"cost"`
	Course   Course    `json:"course,omitzero"`
}

type eventKey struct {
	gateway, reason string
	kind            Kind
	began           int64
}

func (e Event) key() eventKey { return eventKey{e.Gateway, e.Reason, e.Kind, e.Began} }

// Subject is a process that an event is about.
type Subject struct {
	Name string `json:"name"`
	Host string `json:"host,omitempty"`
	// Term is the number of the epoch under which it failed, or 0 if that is not known.
	Term uint64 `json:"term,omitempty"`
	// BackAt is when a stage was seen serving again after a failover, or 0.
	BackAt int64 `json:"backAt,omitempty"`
}

// mayBe reports whether two subjects are one holder, as far as is known.
func (s Subject) mayBe(other Subject) bool {
	return s.Name == other.Name && (s.Term == other.Term || s.Term == 0 || other.Term == 0)
}

// Cost is what clients went through.
type Cost struct {
	// Moves counts stages of generations that changed their holder.
	Moves int `json:"moves,omitempty"`
	// Cut counts the streams that a lost gateway last said it had.
	Cut int `json:"cut,omitempty"`
	// Held takes its place for a gateway that is not known to have exited, and may go on with them.
	Held int `json:"held,omitempty"`
	// The rest are of the streams that moved, or for the gateway's own trouble of all its streams.
	// LongestWait is in seconds.
	LongestWait float64 `json:"longestWait,omitempty"`
	Failed      uint64  `json:"failed,omitempty"`
	Refused     uint64  `json:"refused,omitempty"`
}
