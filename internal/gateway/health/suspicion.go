package health

import "time"

// SuspectedAfter is how long a suspect had not been heard when it became one. Only operators are told.
func (h *Holder) SuspectedAfter() time.Duration { return max(h.suspectedAt-h.HeardAt, 0) }
