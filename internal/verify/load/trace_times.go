package load

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The forms in which programs and spreadsheets write a date, and a time of day.
var (
	plainDates      = []string{"2006-1-2", "2006/1/2", "2.1.2006", "2.1.06", "2 Jan 2006", "2-Jan-2006", "2-Jan-06", "Jan 2, 2006"}
	monthFirstDates = []string{"1/2/2006", "1/2/06", "1-2-2006"}
	dayFirstDates   = []string{"2/1/2006", "2/1/06", "2-1-2006"}
	timesOfDay      = []string{"15:04:05", "15:04:05Z07:00", "15:04:05Z0700", "15:04:05 Z07:00", "15:04:05 UTC", "3:04:05 PM", "15:04", "3:04 PM"}
)

// withinHour is all that Excel keeps of a time that has fractions of a second, as in 15:46.7.
const withinHour = "04:05.0"

// timeColumn reads a table's times, cell by cell, and then gives each row of the trace its own.
type timeColumn interface {
	add(cell string) error
	apply(trace []Arrival, notes io.Writer) error
}

// secondCounts is a column of seconds since any moment.
type secondCounts []float64

func (s *secondCounts) add(cell string) error {
	seconds, err := strconv.ParseFloat(cell, 64)
	if err != nil || math.IsNaN(seconds) || math.IsInf(seconds, 0) {
		return errors.New("want a number of seconds")
	}
	*s = append(*s, seconds)
	if math.Abs(seconds-(*s)[0]) > maxTraceSpan.Seconds() {
		return errLongSpan
	}
	return nil
}

func (s *secondCounts) apply(trace []Arrival, _ io.Writer) error {
	for i, seconds := range *s {
		trace[i].At = time.Duration(math.Round((seconds - (*s)[0]) * float64(time.Second)))
	}
	return nil
}

// timestamps is a column of dates and times. 01/02/2024 has two meanings, so it reads the whole
// column both ways, and takes the one that fits.
type timestamps struct{ monthFirst, dayFirst timeline }

func newTimestamps() *timestamps {
	return &timestamps{newTimeline(monthFirstDates), newTimeline(dayFirstDates)}
}

func (t *timestamps) add(cell string) error {
	t.monthFirst.add(cell)
	t.dayFirst.add(cell)
	if t.monthFirst.err == nil || t.dayFirst.err == nil {
		return nil
	}
	return t.likelier().err
}

// likelier returns the reading that fits more rows.
func (t *timestamps) likelier() *timeline {
	if len(t.dayFirst.offsets) > len(t.monthFirst.offsets) {
		return &t.dayFirst
	}
	return &t.monthFirst
}

func (t *timestamps) apply(trace []Arrival, notes io.Writer) error {
	if cmp.Or(t.monthFirst.err, t.dayFirst.err) == nil && !slices.Equal(t.monthFirst.offsets, t.dayFirst.offsets) {
		return errors.New("the dates could have the day first or the month first; save them like 2023-11-16")
	}
	read := t.likelier()
	for i := range trace {
		trace[i].At = read.offsets[i]
	}
	if !read.hasSeconds && len(trace) > 0 {
		fmt.Fprintln(notes, "the trace's times have no seconds, so each minute's requests are spread evenly over it")
		spreadOverMinutes(trace)
	}
	return nil
}

func spreadOverMinutes(trace []Arrival) {
	total, placed := map[time.Duration]int{}, map[time.Duration]int{}
	for _, a := range trace {
		total[a.At]++
	}
	for i, a := range trace {
		trace[i].At += time.Minute * time.Duration(placed[a.At]) / time.Duration(total[a.At])
		placed[a.At]++
	}
}

// timeline is one reading of the column. It ends at the first cell that does not fit.
type timeline struct {
	layouts      []string
	latestLayout int
	first, last  time.Time
	offsets      []time.Duration
	hasSeconds   bool
	err          error
}

func newTimeline(dates []string) timeline {
	var layouts []string
	for _, date := range slices.Concat(plainDates, dates) {
		for _, timeOfDay := range timesOfDay {
			layouts = append(layouts, date+" "+timeOfDay, date+"T"+timeOfDay)
		}
	}
	return timeline{layouts: append(layouts, withinHour)}
}

func (l *timeline) add(cell string) {
	if l.err != nil {
		return
	}
	at, layout := l.parse(cell)
	if layout == "" {
		l.err = errors.New("want a time such as 2023-11-16 18:15:46.68")
		return
	}
	if len(l.offsets) == 0 {
		l.first, l.last = at, at
	}
	if layout == withinHour { // take the hour that puts it nearest to the row above
		at = at.Add(l.last.Sub(at).Round(time.Hour))
	}
	if at.Sub(l.first).Abs() > maxTraceSpan {
		l.err = fmt.Errorf("%w, at %s", errLongSpan, l.first.Format(time.DateTime))
		return
	}
	l.last = at
	l.offsets = append(l.offsets, at.Sub(l.first))
	l.hasSeconds = l.hasSeconds || strings.Contains(layout, ":05")
}

// parse tries the layout of the row above first. It returns no layout if none fits.
func (l *timeline) parse(cell string) (at time.Time, layout string) {
	for i := range l.layouts {
		index := (l.latestLayout + i) % len(l.layouts)
		if at, err := time.Parse(l.layouts[index], cell); err == nil {
			l.latestLayout = index
			return at, l.layouts[index]
		}
	}
	return time.Time{}, ""
}
