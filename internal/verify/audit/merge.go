package audit

import (
	"container/heap"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// sweepEvery is how much of the record's time passes between looks for finished generations.
const sweepEvery = time.Second

// Check reads every record file under the directories, merged by time, and returns the verdict.
// It returns an error in place of a good verdict that would rest on nothing.
// Its memory grows with the generations that are live at one time, and not with the record.
func Check(dirs []string, options Options) (Report, error) {
	c := NewChecker(options)
	var queue streams
	defer func() {
		for _, s := range queue {
			s.close()
		}
	}()
	paths, err := findRecords(dirs)
	if err != nil {
		return Report{}, err
	}
	for _, path := range paths {
		if err := queue.open(c, path); err != nil {
			return Report{}, err
		}
	}
	heap.Init(&queue)
	var first, now, nextSweep clock.Time
	if len(queue) > 0 {
		first = queue[0].at
	}
	for len(queue) > 0 {
		s := queue[0]
		now = max(now, s.at)
		if now >= nextSweep {
			c.sweep(now)
			nextSweep = now + sweepEvery
		}
		more, err := s.advance()
		if err != nil {
			return Report{}, fmt.Errorf("read %s: %w", s.file.Name(), err)
		}
		if more {
			heap.Fix(&queue, 0)
		} else {
			heap.Pop(&queue)
			s.close()
		}
	}
	report := c.Finish(now)
	if !report.OK() {
		return report, nil
	}
	return report, c.unchecked(first, now)
}

// stream feeds one file to the checker.
type stream struct {
	*reader
	process *Process
	// offset turns the process's clock into wall time.
	offset time.Duration
	// ahead is the next event, if any has been read, and at is the latest time read so far.
	ahead record.Event
	at    clock.Time
}

// advance hands over the event that is ahead, and reads another.
func (s *stream) advance() (more bool, err error) {
	if s.ahead.Kind != 0 {
		s.process.Record(s.ahead)
	}
	s.ahead, err = s.next()
	if errors.Is(err, io.EOF) {
		s.process.End(s.at, false)
		s.process.checker.report.CutRecords++
		return false, s.checkUnread()
	}
	s.ahead.At += s.offset
	s.ahead.Until += s.offset
	s.at = max(s.at, s.ahead.At)
	if s.ahead.Kind == closed {
		s.process.End(s.at, true)
		s.process.Drained = s.ahead.Value == 1
		return false, nil
	}
	return true, err
}

// streams is a heap, earliest first.
type streams []*stream

func (q *streams) open(c *Checker, path string) error {
	r, err := openRecord(path)
	if errors.Is(err, errNoHeader) {
		c.report.CutRecords++
		c.headless = true
		return nil
	} else if err != nil {
		return err
	}
	if slices.ContainsFunc(*q, func(s *stream) bool { return s.sameProcess(r.header) }) {
		r.close()
		return fmt.Errorf("%s is a copy of another record: give each once", path)
	}
	s := &stream{reader: r, at: clock.Time(r.Wall.UnixNano())}
	s.offset = s.at - r.Clock
	s.process = c.Process(q.shareClock(s), r.PID)
	s.process.Verdicts, s.process.Accounts = r.Verdicts, r.Accounts
	*q = append(*q, s)
	return nil
}

func (h *header) sameProcess(other header) bool {
	return h.Machine == other.Machine && h.PID == other.PID && h.Wall.Equal(other.Wall)
}

// shareClock gives a stream the very offset of an earlier one with the same clock in the same boot
// of the same machine, so that their times compare exactly. It returns a name for that clock.
func (q streams) shareClock(s *stream) string {
	for _, other := range q {
		if other.Machine == s.Machine && other.RawClock == s.RawClock && (other.offset-s.offset).Abs() < time.Second {
			s.offset = other.offset
			return other.process.machine
		}
	}
	return fmt.Sprint(s.Machine, "@", s.offset)
}

func (q streams) Len() int           { return len(q) }
func (q streams) Less(i, j int) bool { return q[i].at < q[j].at }
func (q streams) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *streams) Push(s any)        { *q = append(*q, s.(*stream)) }

func (q *streams) Pop() any {
	s := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return s
}
