package holder

import (
	"cmp"
	"slices"
	"sort"

	"fernhollow.example/baton/internal/base/guard"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file keeps one copy of what several prompts begin with, if the engine is model.Forking.
//
// A shared prefix is a binding with no generation. Its state is a fork of the first binding that had those
// positions, and it runs no step, so no failed call can spoil it. Its users start from forks of it. It has the
// claim for its positions, which they leave out of theirs, and it ends with the last of them.
//
// Prefixes form trees: one that continues another is a user of that. followers.go has the search.

// sharing is a binding's place in such a tree.
type sharing struct {
	keys     []wire.Key // of the positions that it may share
	base     *binding   // the prefix that it begins with, or nil
	listedAs wire.Key   // in prefixes.byNext, or zero
	forking  bool       // a new prefix is being made of it
	following

	// The rest is for a prefix. running counts the users, direct or not, that Stats.ReservedBytes counts.
	isPrefix       bool
	users, running int
}

type prefixes struct {
	// unit is the positions that are shared as a whole, or 0 if none are.
	unit int
	all  []*binding
	// byNext has the prefixes, and the bindings that could give a new one, each by the key of its first chunk
	// that would be worth that. So an entry's list has all that go on alike from one base.
	byNext    map[wire.Key][]*binding
	ordered   []fork // for the next job
	followers []*binding
	changed   bool // something that a follower waits for may have happened
}

func newPrefixes(config *Config) prefixes {
	if config.ForkBlock == 0 || config.KeepTurns == 0 {
		return prefixes{}
	}
	return prefixes{unit: max(config.ForkBlock, wire.ChunkPositions(config.Spec)), byNext: map[wire.Key][]*binding{}}
}

// baseLength is the positions that a binding has from its base.
func (b *binding) baseLength() int {
	if b.base == nil {
		return 0
	}
	return b.base.prompt
}

// shared is the positions that a binding needs no memory of its own for.
func (b *binding) shared() int { return max(b.baseLength(), b.wanted) }

// sharableKeys leaves out a prompt's last position, which yields a token.
func (h *Holder) sharableKeys(keys []wire.Key, prompt int) []wire.Key {
	if h.prefixes.unit == 0 {
		return nil
	}
	return keys[:min(len(keys)*h.chunkPositions, prompt-1)/h.prefixes.unit*h.prefixes.unit/h.chunkPositions]
}

// nextKey is for prefixes.byNext, after a base of some length. It is zero if the keys end sooner.
// A prefix must add a sixteenth to its base, which keeps the trees shallow.
func (h *Holder) nextKey(keys []wire.Key, base int) wire.Key {
	unit := h.prefixes.unit
	if len(keys) == 0 {
		return wire.Key{}
	}
	if chunks := (base + (base/16/unit+1)*unit) / h.chunkPositions; chunks <= len(keys) {
		return keys[chunks-1]
	}
	return wire.Key{}
}

// commonLength is the positions, in whole units, that two histories begin with.
func (h *Holder) commonLength(a, b []wire.Key) int {
	chunks := sort.Search(min(len(a), len(b)), func(i int) bool { return a[i] != b[i] })
	return chunks * h.chunkPositions / h.prefixes.unit * h.prefixes.unit
}

// list lets new bindings find one.
func (h *Holder) list(b *binding) {
	h.delist(b)
	if b.listedAs = h.nextKey(b.keys, b.baseLength()); b.listedAs != (wire.Key{}) {
		h.prefixes.byNext[b.listedAs] = append(h.prefixes.byNext[b.listedAs], b)
	}
}

func (h *Holder) delist(b *binding) {
	p, key := &h.prefixes, b.listedAs
	if key == (wire.Key{}) {
		return
	}
	if p.byNext[key] = slices.DeleteFunc(p.byNext[key], func(other *binding) bool { return other == b }); len(p.byNext[key]) == 0 {
		delete(p.byNext, key)
	}
	b.listedAs, p.changed = wire.Key{}, true
}

// setBase makes a binding the user of a prefix, or of none. A prefix that loses its last user ends.
func (h *Holder) setBase(b, base *binding) {
	old, running := b.base, b.countsAsRunning()
	h.countRunning(base, running)
	h.countRunning(old, -running)
	if b.base = base; base != nil {
		base.users++
	}
	if old == nil {
		return
	}
	if old.users--; old.users == 0 {
		h.endPrefix(old)
	}
}

// countsAsRunning is what a binding adds to running, in the prefixes that it uses.
func (b *binding) countsAsRunning() int {
	if b.reserved > 0 && !b.isBatch() {
		return 1
	}
	return b.running
}

// countRunning has a prefix reserved for as long as any of its users is.
func (h *Holder) countRunning(prefix *binding, change int) {
	for p := prefix; p != nil && change != 0; p = p.base {
		h.stats.ReservedBytes -= p.claimed * int64(min(p.running, 1))
		p.running += change
		h.stats.ReservedBytes += p.claimed * int64(min(p.running, 1))
	}
}

func (h *Holder) endPrefix(p *binding) {
	h.delist(p)
	h.prefixes.all = slices.DeleteFunc(h.prefixes.all, func(other *binding) bool { return other == p })
	p.life = lifeDropped
	p.pins++
	h.unpin(p)
}

// fork is the making of a prefix.
type fork struct {
	from, prefix *binding
	source       model.State
	err          error
}

// orderPrefix has the first positions of a binding, or of a longer prefix, made into a prefix.
//
// A prefix claims only what its users are spared. Otherwise a generation that fits alone might not fit on one.
// Its checksums and fields are among what the process may take beyond its limit: see isWorthSharing.
func (h *Holder) orderPrefix(from *binding, length int) {
	p := &binding{prompt: length, request: request{sampling: h.samplingOfPrefix(from)}, sharing: sharing{isPrefix: true, keys: from.keys[:length/h.chunkPositions]}}
	p.log, p.inputs.queue = h.logPool.NewArray(), h.inputPool.NewArray()
	from.forking = true
	from.pins++
	h.prefixes.ordered = append(h.prefixes.ordered, fork{from: from, prefix: p, source: from.state})
}

func (h *Holder) samplingOfPrefix(from *binding) model.Sampling {
	sampling := from.sampling
	if spec := &h.config.Spec; spec.StateIgnoresSampling && sampling.Fields != "" {
		sampling.Fields = sampling.Fields.Only(spec.StateFields)
	}
	return sampling
}

// isWorthSharing reports whether a prefix of a binding would save far more than the fields that its state needs.
func (h *Holder) isWorthSharing(from *binding, length int) bool {
	return 4*wire.FieldsBytes(h.samplingOfPrefix(from).Fields) <= h.prefixBytes(length-from.baseLength())
}

// addForks gives a job the prefixes that have been ordered. They take no time, so they need no scheduler.
func (h *Holder) addForks(job *Job) {
	for i := range h.prefixes.ordered {
		f := &h.prefixes.ordered[i]
		if f.source == f.from.state && !f.from.life.dropped() {
			job.forks = append(job.forks, *f)
		} else {
			h.endFork(f)
		}
	}
	h.prefixes.ordered = nil
}

func (f *fork) run(engine model.Engine) {
	f.err = guard.Call(func() error { return f.prefix.forkFrom(engine, f.source, f.prefix.prompt) })
}

func (b *binding) forkFrom(engine model.Engine, source model.State, count int) error {
	forking, _ := engine.(model.Forking)
	state, err := forking.Fork(source, count, b.sampling)
	if err == nil {
		b.state = state
	}
	return err
}

// finishFork puts a new prefix between the binding that it was made of and that one's base, and moves the claim to it.
func (h *Holder) finishFork(f *fork) {
	from, p := f.from, f.prefix
	defer h.endFork(f)
	if f.err != nil {
		h.callFailed(f.err, 1)
		h.delist(from) // so its followers go on without it
		return
	}
	if from.life.dropped() || from.state != f.source || from.room < p.prompt || !h.hasLogToShare(from) {
		return
	}
	p.makers, p.doubts = from.makers, from.doubts.Below(p.prompt)
	p.inSums = from.inSums.prefix(p.prompt)
	h.shareLog(p, from, p.prompt)
	moved := h.prefixBytes(p.prompt - from.baseLength())
	h.setClaim(p, p.prompt, moved)
	h.setBase(p, from.base)
	h.setBase(from, p)
	h.setClaim(from, from.room, from.claimed-moved)
	switch {
	case from.running > 0:
		h.stats.ReservedBytes -= moved
	case from.reserved > 0:
		h.reserve(from, true)
	}
	h.prefixes.all = append(h.prefixes.all, p)
	h.list(p)
	if from.listedAs != (wire.Key{}) {
		h.list(from)
	}
}

func (h *Holder) endFork(f *fork) {
	if f.prefix.users == 0 {
		h.endPrefix(f.prefix)
	}
	f.from.forking, h.prefixes.changed, h.memory.retry, h.unflushed = false, true, true, true
	h.unpin(f.from)
}

func (h *Holder) hasLogToShare(b *binding) bool { return !h.copiesLog || b.log.First() == 0 }

// shareLog gives a binding that has no log the first outputs of another, as an import would.
func (h *Holder) shareLog(to, from *binding, length int) {
	to.logSums = from.logSums.prefix(length)
	if h.copiesLog {
		to.log = from.log.Fork(length)
	} else {
		to.log.Skip(length)
	}
}

// sharedBytes is as in package wire.
func (h *Holder) sharedBytes(shared, positions int) int64 {
	return wire.SharedBytes(h.config.Spec, h.config.Stage, shared, positions)
}

// prefixBytes is what a prefix keeps of some positions. It has outputs only where copies do.
func (h *Holder) prefixBytes(positions int) int64 {
	if h.copiesLog {
		return h.sharedBytes(positions, positions)
	}
	return int64(positions) * int64(h.config.Spec.StateBytes)
}

// sparedBytes is what a binding does not take of some positions: what it shares, and the part of its log that is gone.
// It is negative if the log has more than a reservation does.
func (h *Holder) sparedBytes(b *binding, positions int) int64 {
	gone := h.logStart(b)
	if !h.copiesLog {
		gone = max(gone, b.wanted)
	}
	outputs := min(max(positions-gone, 0), max(h.logRoom(b), b.logEnd-gone))
	return h.prefixBytes(min(b.shared(), positions)) + int64(min(positions, h.memory.logPositions)-outputs)*int64(h.outBytes)
}

// awaitsBase reports whether a binding's next import is the fork of its base.
func (b *binding) awaitsBase() bool { return b.loadFrom < b.baseLength() && b.loading() }

// importBase adds that fork to the job. It counts as no positions, since it takes no time.
func (h *Holder) importBase(b *binding) {
	b.loadFrom = b.baseLength()
	h.addTransfer(transfer{to: b, base: b.base})
}

func (h *Holder) finishImportOfBase(b *binding, now clock.Time) {
	if b.turn = turnIdle; b.life.dropped() || b.stateless {
		return
	}
	length := b.baseLength()
	h.shareLog(b, b.base, length)
	b.fetched = length / h.chunkPositions
	b.reimport.startAfter(b.fetched, length)
	b.spare.pacedLoad = b.spare.pacedLoad && b.loading()
	h.settleSpent(b)
	h.extended(b, length, false, now)
}

// releaseBase is for a binding that has given up its state. The base's outputs would now count as its own, so it
// forgets them, unless they are of its own steps and have yet to be delivered.
func (h *Holder) releaseBase(b *binding) {
	if b.base != nil && !h.isLast() {
		b.log.Forget(min(b.baseLength(), b.log.Len(), max(b.found, b.passedOn())))
		h.wantRefill(b)
	}
	h.setBase(b, nil)
}

// ownLogStart is the first output that takes memory of a binding's own.
func (h *Holder) ownLogStart(b *binding) int {
	if h.copiesLog {
		return min(max(b.log.First(), b.baseLength()), b.log.Len())
	}
	return b.log.First()
}

// freeableOfBase is a binding's share of the prefixes that it uses and a needy one does not. They come
// free only with their last user, so a preemption may free less than this, and be followed by another.
func (h *Holder) freeableOfBase(b, needy *binding) (bytes int64) {
	users := int64(1)
	for p := b.base; p != nil && !needy.uses(p); p = p.base {
		users *= int64(p.users)
		bytes += (p.claimed + users - 1) / users
	}
	return bytes
}

func (b *binding) uses(prefix *binding) bool {
	return b.base != nil && (b.base == prefix || b.base.uses(prefix))
}

// keepsIdlePrefix reports whether a standby uses a prefix that neither a running stream nor another binding does.
func (b *binding) keepsIdlePrefix(other *binding) bool {
	return b.base != nil && b.base.running == 0 && !other.uses(b.base)
}

// standbyPrefixBytes is the memory of the prefixes that standbys use, and no running stream.
func (h *Holder) standbyPrefixBytes() (bytes int64) {
	var seen []*binding
	for i := 0; len(h.prefixes.all) > 0 && h.stats.Spares > 0 && i < len(h.bindings); i++ {
		b := h.bindings[i]
		for p := b.base; b.role == wire.Copying && p != nil && p.running == 0 && !slices.Contains(seen, p); p = p.base {
			seen, bytes = append(seen, p), bytes+p.claimed
		}
	}
	return bytes
}

// savedBytes is how much less the reserved bindings take than if each had all its positions.
func (h *Holder) savedBytes() (bytes int64) {
	for _, p := range h.prefixes.all {
		if p.running > 0 {
			bytes += int64(p.running-1) * p.claimed
		}
	}
	for _, b := range h.prefixes.followers {
		if b.reserved > 0 && !b.isBatch() {
			bytes += h.sharedBytes(b.wanted, b.positions)
		}
	}
	return bytes
}

// uncopiedPrefixes counts the positions that bindings have no copy of, and that no heir would compute again for them.
type uncopiedPrefixes struct {
	users  map[*binding]int
	spared int
}

func (u *uncopiedPrefixes) add(b *binding) {
	if b.baseLength() <= b.copied {
		return
	}
	if u.users == nil {
		u.users = map[*binding]int{}
	}
	if u.users[b.base]++; u.users[b.base] > wire.MaxHeirs {
		u.spared += b.baseLength() - b.copied
	}
}

// sharingReport lists the prefixes that save the most, and those that followers wait for.
func (h *Holder) sharingReport() wire.Sharing {
	p := &h.prefixes
	report := wire.Sharing{Unit: p.unit}
	add := func(keys []wire.Key) {
		if name := wire.PrefixOf(keys); len(report.Prefixes) < wire.MaxSharedPrefixes && !slices.Contains(report.Prefixes, name) {
			report.Prefixes = append(report.Prefixes, name)
		}
	}
	saving := func(prefix *binding) int {
		return max(prefix.users, prefix.running) * (prefix.prompt - prefix.baseLength())
	}
	slices.SortStableFunc(p.all, func(a, b *binding) int { return cmp.Compare(saving(b), saving(a)) })
	for _, prefix := range p.all {
		if h.mayLend(prefix, h.links.Instance()) {
			add(prefix.keys)
		}
	}
	for _, b := range p.followers {
		if b.wanted > 0 && b.role != wire.Copying {
			add(b.keys[:b.wanted/h.chunkPositions])
		}
	}
	return report
}
