package breakdown

import "fernhollow.example/baton/internal/operate/status"

// Room says how much more load fits, and whether a zone can be lost. Either sentence is empty if that is not known.
type Room struct {
	Load string `json:"load"`
	Loss string `json:"loss"`
	// Short means that some stage has fewer processes than it needs, and Exposed that the loss would be too much.
	Short   bool `json:"short"`
	Exposed bool `json:"exposed"`
}

func roomOf(status.Report, string) Room { return Room{} }
