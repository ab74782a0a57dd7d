package holder

// This file names a binding's states. It has one of each kind at any time, beside its wire.Role.

// life is how much of a binding is left.
//
//	whole -> remnant -> whole (a resume takes it over, or it is about to be dropped)
//	whole -> dropped
type life uint8

const (
	lifeWhole   life = iota // it runs for its owner, or has none and is retired: see cache.go
	lifeRemnant             // only its results are left, and it is not in Holder.bindings: see remnants.go
	lifeDropped             // its memory is freed as soon as no job uses it
)

func (l life) remnant() bool { return l == lifeRemnant }
func (l life) dropped() bool { return l == lifeDropped }

// turn is who has the next move with a binding. Only an idle one is offered to the scheduler, so it is never in two jobs.
//
//	idle -> offered or put off -> busy -> idle
//	                              busy -> shelved -> idle
type turn uint8

const (
	turnIdle    turn = iota // the next event that gives it work must call schedule
	turnOffered             // the scheduler has it in a queue
	turnPutOff              // the same, but at the back, so it is offered again if it becomes more urgent
	turnBusy                // it is in a job, or in a list that waits for a permit, memory, the disk or a reader
	turnShelved             // it is a spare in memory.spares, which waits for memory to come free
)

// offered reports whether the scheduler may put the binding into a job.
func (t turn) offered() bool { return t == turnOffered || t == turnPutOff }

// putOff has an offer made again by the next reschedule.
func (t *turn) putOff() {
	if t.offered() {
		*t = turnPutOff
	}
}

// yield is how far a binding has got with handing its stage back. See yield.go.
//
//	none -> asked -> done
//	        asked <- done (it has since lost its state, and must tell its owner so)
type yield uint8

const (
	yieldNone  yield = iota
	yieldAsked       // it runs only the steps that it owes
	yieldDone        // its owner has been sent wire.Yielded, and it runs no more
)

func (y yield) begun() bool { return y != yieldNone }
func (y yield) done() bool  { return y == yieldDone }
func (y *yield) ask()       { *y = max(*y, yieldAsked) }

// residence is where a standby's state belongs. Any other binding's belongs in the engine.
//
//	in engine -> unloading -> crowded out -> in engine
//	in store -> in engine
type residence uint8

const (
	inEngine   residence = iota // or on its way there
	unloading                   // on its way to the store, since its memory is needed: see unload.go
	inStore                     // as its owner has asked
	crowdedOut                  // in the store only until there is memory again
)

// cold reports whether the state stays in the store.
func (r residence) cold() bool { return r >= inStore }

// setCold changes nothing if the state is already on that side.
func (r *residence) setCold(cold bool) {
	switch {
	case cold == r.cold():
	case cold:
		*r = inStore
	default:
		*r = inEngine
	}
}
