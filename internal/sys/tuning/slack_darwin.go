package tuning

import "time"

// setTimerSlack does nothing, since macOS joins timers by itself.
func setTimerSlack(time.Duration) error { return nil }
