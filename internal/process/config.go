package process

import (
	"errors"
	"log/slog"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/transport"
)

// AnyFree takes the lowest number whose name is free.
const AnyFree = -1

// Patience is how long a start waits for the directory before it does without. It outlasts an election.
const Patience = 2 * time.Second

// ErrStopped is the reason of a process that was closed.
var ErrStopped = errors.New("the gateway has stopped")

// Config has the fields of baton.Node, which documents them, with their defaults filled in.
type Config struct {
	Directory                     directory.Directory
	Transport                     transport.Transport
	Listen, Advertise, Host, Zone string
	Logger                        *slog.Logger
	AuditDir                      string
	DrainTimeout                  time.Duration
	OnDrainTimeout                func()
	FailIfNameTaken               bool
}
