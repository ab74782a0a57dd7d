package health

import (
	"cmp"
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file tells a bad request from bad luck, by one rule. Each engine that fails under a generation
// is a strike against it, until what failed has been done again. Two strikes in computing put it on
// trial, and a third gives it calls of its own. A failure in such a call ends it, if one of the call's
// positions could have caused four. Four in exports and imports end only those.
//
// While processes also end without the request, it takes eight, and they convict nobody.
//
// Most failures are no request's doing, and trials slow a failover, so they begin as late as the limit allows.

// maxStrikes is also the most processes of a stage that one bad position can end.
const maxStrikes = 4

// MaxScattered ends a request under which engines fail at no one position, or while others fail without it.
const MaxScattered = 2 * maxStrikes

// maxRecord bounds a record. The oldest strikes go first.
const maxRecord = 16 * maxStrikes

// Record is the strikes against a request. The zero value is clean.
type Record []strike

type strike struct {
	wire.Strike
	at clock.Time
	// holder is nil if this gateway does not know it, and neighbour, a process that would be lost with
	// its machine, if there is none.
	holder, neighbour *Holder
	// own means that the generation that has the record met the failure itself.
	own bool
}

// Instance returns a listed holder, or nil.
func (d *Detector) Instance(instance uint64) *Holder { return d.byInstance[instance] }

// With returns the record with one more strike, or with newer details of one that it has. h may be nil.
func (r Record) With(news wire.Strike, h *Holder, now clock.Time) Record {
	s := strike{Strike: news, at: now, holder: h, own: true}
	if h != nil {
		for _, other := range h.Neighbours() {
			if other != h && (s.neighbour == nil || other.Verdict < s.neighbour.Verdict) {
				s.neighbour = other
			}
		}
	}
	return r.Merge(Record{s})
}

// Merge returns the latest strikes of both records, each once.
func (r Record) Merge(other Record) Record {
	if len(r) == 0 {
		return other
	}
	both := slices.Concat(r.Without(other), other)
	for i := range both {
		for _, old := range r {
			// A resume may have fewer tokens than the generation that met the failure.
			if old.Instance == both[i].Instance && old.Stream == both[i].Stream {
				both[i].Length = max(both[i].Length, old.Length)
			}
			if old.is(both[i].Strike) {
				both[i].Left, both[i].own = both[i].Left || old.Left, both[i].own || old.own
				// News that comes back may find the machine restarted.
				both[i].MachineLost, both[i].neighbour = both[i].MachineLost || old.MachineLost, cmp.Or(old.neighbour, both[i].neighbour)
			}
		}
	}
	// A slow call that ends in an error is one strike, and so is an error after which its holder ends.
	all := slices.Clone(both)
	both = slices.DeleteFunc(both, func(s strike) bool {
		return s.Call == 0 && slices.ContainsFunc(all, func(o strike) bool {
			return o.Instance == s.Instance && o.Call != 0 && (s.Stuck && o.at >= s.at || !s.InCall && o.Task == s.Task)
		})
	})
	return both[max(len(both)-maxRecord, 0):]
}

// Without returns the strikes that another record does not have.
func (r Record) Without(other Record) Record {
	return r.Where(func(s wire.Strike) bool {
		return !slices.ContainsFunc(other, func(o strike) bool { return o.is(s) })
	})
}

// Withdraw returns the strikes that are left once a generation has got past some. Another may have
// met the same failure further on.
func (r Record) Withdraw(passed Record) Record {
	return r.Where(func(s wire.Strike) bool {
		return !slices.ContainsFunc(passed, func(o strike) bool { return o.is(s) && o.Length >= s.Length })
	})
}

// Shared returns the record as it counts against other generations with the same prompt.
func (r Record) Shared() Record {
	r = slices.Clone(r)
	for i := range r {
		r[i].own = false
	}
	return r
}

// WithdrawShared is Withdraw for what another generation has got past, which disproves none of this one's own strikes.
func (r Record) WithdrawShared(passed Record) Record {
	left := r.Withdraw(passed)
	return slices.DeleteFunc(slices.Clone(r), func(s strike) bool {
		return !s.own && !slices.ContainsFunc(left, func(o strike) bool { return o.is(s.Strike) })
	})
}

func (s strike) is(other wire.Strike) bool {
	return s.Instance == other.Instance && s.Call == other.Call && s.Task == other.Task
}

// Where returns the strikes that stand, and fit a condition.
func (r Record) Where(fits func(wire.Strike) bool) (kept Record) {
	for _, s := range r {
		if s.stands() && fits(s.Strike) {
			kept = append(kept, s)
		}
	}
	return kept
}

// stands is false for a holder that seemed lost or stuck, and whose engine has been free since.
func (s strike) stands() bool {
	return s.Call != 0 || s.holder == nil || s.holder.FreeAt() <= s.at
}

// Ahead returns the strikes that a history of some length has not got past. The first token after
// a strike may have been on its way already, so only the second shows that the stage computes again.
func (r Record) Ahead(length int) Record {
	return r.Where(func(s wire.Strike) bool { return s.Task != wire.Computing || length <= s.Length+1 })
}

// From returns another generation's strikes as one with a history of some length takes them over.
// The tokens that it has so far disprove none, since it may never have done what failed.
func (r Record) From(length int) Record {
	r = slices.Clone(r)
	for i := range r {
		r[i].Length = max(r[i].Length, length)
	}
	return r
}

// Left returns the record of a stream that ends without having got past it.
func (r Record) Left() Record {
	r = slices.Clone(r)
	for i := range r {
		r[i].Left = true
	}
	return r
}

// Transfers counts the strikes in exports and imports at a stage.
func (r Record) Transfers(stage int) int {
	return len(r.Where(func(s wire.Strike) bool { return s.Stage == stage && s.Task != wire.Computing }))
}

// Pinned reports whether the request's state may not leave an engine: it has had all its tries, or a
// transfer still hangs, and would hang the next engine too.
func (r Record) Pinned() bool {
	return slices.ContainsFunc(r, func(s strike) bool {
		return s.Task != wire.Computing && s.stands() && (s.Stuck && !s.gone() || r.Transfers(s.Stage) >= maxStrikes)
	})
}

// Serious reports whether other gateways need to know. Each loss strikes many generations once, and twice
// in transfers if it takes their standbys too.
func (r Record) Serious(stage int) bool {
	return len(r.at(stage)) > 1 || r.Trial(stage).Positions > 0 || r.Transfers(stage) >= maxStrikes-1
}

// at returns the strikes in computing that count at a stage. A machine's loss strikes several stages at once, and
// must count only once at each.
func (r Record) at(stage int) Record {
	return r.Where(func(s wire.Strike) bool { return s.Stage == stage && s.Task == wire.Computing })
}

// FailedAt reports whether a holder is one of the strikes in some task.
func (r Record) FailedAt(h *Holder, task wire.Task) bool {
	return slices.ContainsFunc(r, func(s strike) bool { return s.holder == h && s.Task == task && s.stands() })
}

// Trial says how a stage of the request is to be run. Those who shared a stuck call with it have no
// time for a second, so that gives it calls of its own at once. A panic is seldom chance, so that begins a trial.
func (r Record) Trial(stage int) (trial wire.Trial) {
	strikes := r.at(stage)
	suspect := len(strikes) >= strikes.limit()-2
	for _, s := range strikes {
		trial.Positions = max(trial.Positions, s.Length)
		trial.Alone = trial.Alone || s.Stuck || len(strikes) >= strikes.limit()-1
		trial.Checked = trial.Checked || s.Call != 0 && len(strikes) > 1
		suspect = suspect || s.Stuck || s.Panicked
	}
	if !suspect {
		trial.Positions, trial.Checked = 0, false
	}
	trial.Pinned = r.Pinned()
	return trial
}

// Spent reports whether the request has had all its tries at a stage.
func (r Record) Spent(stage int) bool {
	strikes := r.at(stage)
	return slices.ContainsFunc(strikes, func(s strike) bool {
		return s.Alone && (s.own || !s.Doubtful) && (strikes.alike(s.Strike) >= strikes.limit() || len(strikes) >= MaxScattered || slices.ContainsFunc(strikes, s.confirms))
	})
}

// SuspectUpTo is the end of the positions of a prompt that can have caused all strikes at a stage.
func (r Record) SuspectUpTo(stage, prompt int) int {
	for _, s := range r.at(stage) {
		if s.Positions != (wire.Span{}) {
			prompt = min(prompt, s.Positions.To)
		}
	}
	return prompt
}

// alike is the most strikes that one position of a failed call can have caused.
func (r Record) alike(failure wire.Strike) (most int) {
	for _, s := range r { // the best position is where one of their spans begins
		at := max(s.Positions.From, failure.Positions.From)
		cause := wire.Strike{Positions: wire.Span{From: at, To: at + 1}}
		if failure.MayShareCause(cause) {
			most = max(most, len(r.Where(cause.MayShareCause)))
		}
	}
	return most
}

// Doubtful reports whether the strikes at a stage may well be chance.
func (r Record) Doubtful(stage int) bool { return r.at(stage).doubtful() }

// doubtful reports whether the strikes may well be chance. The latest tells, since what seemed to be
// chance may have been laid to some request since. One in a call of its own goes before others.
func (r Record) doubtful() bool {
	if alone := r.Where(func(s wire.Strike) bool { return s.Alone }); len(alone) > 0 {
		r = alone
	}
	return len(r) > 0 && r[len(r)-1].Doubtful
}

// limit is how many of these strikes one position may cause.
func (r Record) limit() int {
	if r.doubtful() {
		return MaxScattered
	}
	return maxStrikes
}

// confirms reports whether two working engines that fail separately have panicked on the same position.
// No fault of a machine looks like that, so it needs no more tries.
func (s strike) confirms(earlier strike) bool {
	return s.Panicked && earlier.Panicked && s.MayShareCause(earlier.Strike) &&
		earlier.at <= s.at && s.holder != nil && earlier.holder != nil && !s.holder.Together(earlier.holder)
}

// Convict marks a spent record, and reports true, if it shows the request to be at fault: engines have
// failed under it on two machines, which were not lost themselves.
func (d *Detector) Convict(r Record, stage int) bool {
	if r.Doubtful(stage) {
		return false
	}
	var first *Holder
	for _, s := range r.at(stage) {
		if s.holder == nil || s.machineLost() {
			continue
		}
		first = cmp.Or(first, s.holder)
		if s.holder != first && (!d.machines || s.holder.Host != first.Host) {
			for i := range r {
				r[i].Convicts = true
			}
			return true
		}
	}
	return false
}

// Convicted reports whether the request has been found to be poisonous.
func (r Record) Convicted() bool {
	return len(r.Where(func(s wire.Strike) bool { return s.Convicts })) > 0
}

// Certain leaves out the holders that are only silent or stuck.
func (r Record) Certain() Record {
	return slices.DeleteFunc(slices.Clone(r), func(s strike) bool { return s.Call == 0 && !s.gone() })
}

// WithoutSilent leaves out the holders that are only silent.
func (r Record) WithoutSilent() Record {
	return slices.DeleteFunc(slices.Clone(r), func(s strike) bool { return s.Call == 0 && !s.gone() && !s.Stuck })
}

// Verify polls the holders that are only silent or stuck. One that works again and is idle would not say so.
func (d *Detector) Verify(r Record, now clock.Time) {
	for _, s := range r {
		if s.Call == 0 && !s.gone() && s.stands() {
			d.poll(now, s.holder)
		}
	}
}

func (s strike) gone() bool { return s.holder == nil || s.holder.Verdict == Gone }

// Barred reports whether the request may not run again: it is poisonous, or has cost all the processes that it may.
// Streams that still run may yet get past their strikes, so those do not count.
func (r Record) Barred() bool {
	costly := slices.DeleteFunc(slices.Clone(r), func(s strike) bool { return !s.Left || s.Call != 0 && !s.gone() })
	return r.Convicted() || slices.ContainsFunc(costly, func(s strike) bool { return costly.Spent(s.Stage) && !costly.Doubtful(s.Stage) })
}

// Strikes returns the record as other gateways are told it.
func (r Record) Strikes() (strikes []wire.Strike) {
	for _, s := range r {
		s.MachineLost = s.machineLost()
		strikes = append(strikes, s.Strike)
	}
	return strikes
}
