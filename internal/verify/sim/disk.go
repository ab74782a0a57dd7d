package sim

import (
	"cmp"
	"maps"
	"math"
	"time"

	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model"
)

// diskLatency is how long a healthy disk takes to answer, from its cache.
const diskLatency = 200 * time.Microsecond

// disk is a stage's scratch file.
type disk struct {
	process *process
	slots   map[int64][]byte
	// Faults that make it full, that damage what it gives back, and the time that they add.
	full, damaging int
	slowness       time.Duration
	damaged        bool // it has given back wrong bytes
	// room is the bytes that the disk's other users leave the store.
	room int64
	// Reads take readTime for each chunk, one after another, until readsEndAt.
	readTime   time.Duration
	readsEndAt clock.Time
}

func (d *disk) Limit() int64 { return d.room }

func (d *disk) Discard(offset, bytes int64) {
	maps.DeleteFunc(d.slots, func(at int64, _ []byte) bool { return at >= offset && at < offset+bytes })
}

func (p *process) holderConfig() holder.Config {
	w := p.world
	config := holder.Config{
		Spec: w.spec, Stage: p.info.Stage, Limits: p.engine.limits, Overlaps: p.engine.overlaps, ForkBlock: p.engine.forkBlock, Drafts: model.DraftsOf(&p.engine, w.spec), Memory: w.memory, KeepTurns: w.keepTurns, Cores: w.cores,
		CPUTimes: p.cpuTimes, IdleTime: p.idleTime, Window: w.window, Audit: p, Logger: cmp.Or(w.stageLog, quiet),
	}
	if !w.unwarmed {
		config.WarmUpPace, config.WarmUpCall = w.cost, w.device.callCost+w.cost
	}
	if p.disk = (disk{process: p, slots: map[int64][]byte{}, readTime: w.readTime, room: cmp.Or(w.diskRoom, math.MaxInt64)}); w.disks {
		config.Disk = &p.disk
	}
	return config
}

func (d *disk) Write(batch []store.Transfer, done func(clock.Time)) {
	d.do(batch, 0, done, func(t *store.Transfer) {
		if d.full > 0 {
			t.Err = errInjected
			d.process.world.reach(fullDisk)
		} else {
			d.slots[t.Offset] = append(d.slots[t.Offset][:0], t.Bytes...)
		}
	})
}

func (d *disk) Read(read *store.Transfer, done func(clock.Time)) {
	if d.slowness+d.readTime > store.SlowRead {
		d.process.world.reach(slowRead)
	}
	now := d.process.world.now
	d.readsEndAt = max(d.readsEndAt, now) + d.readTime
	d.do([]store.Transfer{*read}, d.readsEndAt-now, done, func(t *store.Transfer) {
		if copy(t.Bytes, d.slots[t.Offset]); d.damaging > 0 {
			t.Bytes[d.process.world.random.IntN(len(t.Bytes))]++
			d.damaged = true
			d.process.world.reach(damagedRead)
		}
	})
}

func (d *disk) do(batch []store.Transfer, takes time.Duration, done func(clock.Time), transfer func(*store.Transfer)) {
	p := d.process
	p.world.after(diskLatency+d.slowness+takes, func() {
		p.turn(func(now clock.Time) {
			for i := range batch {
				if transfer(&batch[i]); p.host != nil {
					p.main.owed += p.world.costs.ofBytes(len(batch[i].Bytes))
				}
			}
			done(now)
		})
	})
}
