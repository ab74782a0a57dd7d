package steer

// Effort counts the work of the gateway's policy that no message accounts for. The simulator
// turns it into time under the lock, so a new loop over holders or generations needs a count here.
type Effort struct {
	// Changes are the directory's. A visit goes through one generation's route.
	Changes, Visits int
	// Looked adds up the holders of all looks, and Settled those of all rebuilt views.
	Looked, Settled int
}

// Effort returns the counts so far.
func (s *Gateway) Effort() Effort { return s.effort }

// Visits is as in Effort.
func (s *Gateway) Visits() int { return s.effort.Visits }

// Listed is the number of holders that the gateway lists.
func (s *Gateway) Listed() int { return len(s.view.listed) }
