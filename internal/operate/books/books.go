// Package books shows and clears the books of answers of the stages that run, for `baton book`.
package books

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/book"
	"fernhollow.example/baton/internal/book/keeper"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/roster"
)

// ErrNoStage is what Running returns in place of an empty list.
var ErrNoStage = errors.New(`no such stage runs, or its engine is not checked: start it first, and see "baton status" for the versions`)

// Stage is the processes that have one book.
type Stage struct {
	Model, Version string
	Number         int
	processes      []process
}

type process struct {
	name, host string
	first      uint64 // its answer to the first page
}

func (s Stage) String() string {
	return fmt.Sprintf("stage %d of %s (version %s)", s.Number, s.Model, s.Version)
}

// Running returns the stages whose engines are checked. A version or a number that is given leaves the others out.
func Running(ctx context.Context, d directory.Directory, version string, number *int) (stages []Stage, err error) {
	entries, err := d.List(ctx, "")
	if err != nil {
		return nil, err
	}
	version = strings.ToLower(strings.TrimSpace(version))
	for _, entry := range entries {
		info, _ := roster.Decode(entry.Record)
		first, checked := info.FirstAnswer()
		if !checked || version != "" && version != info.Model || number != nil && *number != info.Stage {
			continue
		}
		at, exists := slices.BinarySearchFunc(stages, info, func(s Stage, info roster.Info) int {
			return cmp.Or(cmp.Compare(s.Version, info.Model), s.Number-info.Stage)
		})
		if !exists {
			stages = slices.Insert(stages, at, Stage{Model: info.ModelName, Version: info.Model, Number: info.Stage})
		}
		stages[at].processes = append(stages[at].processes, process{entry.Name, info.Host, first})
	}
	if len(stages) == 0 {
		return nil, ErrNoStage
	}
	return stages, nil
}

// Show writes a table of the books that the directory has.
func Show(ctx context.Context, store directory.BookStore, stages []Stage, out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MODEL\tVERSION\tSTAGE\tPAGES\tFINAL\tFOUND A FAULT")
	for _, s := range stages {
		b, err := keeper.Stored(ctx, store, s.Version, s.Number)
		if err != nil {
			return fmt.Errorf("%v: %w", s, err)
		}
		count := func(counts func(book.Page) bool) int {
			return len(b.Pages) - len(slices.DeleteFunc(slices.Clone(b.Pages), counts))
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%d\n", s.Model, s.Version, s.Number, len(b.Pages), count(book.Page.Final), count(func(p book.Page) bool { return p.Caught }))
	}
	return table.Flush()
}

// Clear clears the books of the stages whose processes are all shut out, and agree with each other. Any other book
// is what keeps wrong machines out: once it was cleared, whichever side had more machines would win.
func Clear(ctx context.Context, store directory.BookStore, stages []Stage, report status.Report, out io.Writer) error {
	if first, last := stages[0].Version, stages[len(stages)-1].Version; first != last {
		return fmt.Errorf("several model versions run, such as %s and %s: give --version", first, last)
	}
	shutOut := map[string]bool{}
	for _, p := range report.Endpoints {
		shutOut[p.Name] = p.State == status.Broken
	}
	stages = slices.DeleteFunc(slices.Clone(stages), func(s Stage) bool {
		return !slices.ContainsFunc(s.processes, func(p process) bool { return shutOut[p.name] })
	})
	if len(stages) == 0 {
		return errors.New(`nothing is cleared, since "baton status" shows no such stage as broken`)
	}
	for _, s := range stages {
		one := s.processes[0]
		if at := slices.IndexFunc(s.processes, func(p process) bool { return p.first != one.first || shutOut[p.name] != shutOut[one.name] }); at >= 0 {
			other := s.processes[at]
			return fmt.Errorf("nothing is cleared, since %s on %s and %s on %s may compute different results: first stop those that are wrong or old, or give another --stage",
				one.name, one.host, other.name, other.host)
		}
	}
	return ClearAll(ctx, store, stages, out)
}

// ClearAll clears the stages' books, whatever their processes compute.
func ClearAll(ctx context.Context, store directory.BookStore, stages []Stage, out io.Writer) error {
	for _, s := range stages {
		if err := keeper.Clear(ctx, store, s.Version, s.Number, time.Now()); err != nil {
			return fmt.Errorf("the book of %v may or may not be cleared: %w", s, err)
		}
		fmt.Fprintf(out, "Cleared the book of %v.\n", s)
	}
	return nil
}
