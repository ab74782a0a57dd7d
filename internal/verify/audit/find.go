package audit

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file keeps a verdict from resting on nothing: on a folder that was not read, or a fault that hit no record.

// unsyncedTime is more than Linux keeps written data from its disk, so a power cut loses no more of a record.
const unsyncedTime = time.Minute

// ErrIdle is for a record that is whole and has nothing to judge.
var ErrIdle = errors.New("the record has no generation, so nothing was checked: is a gateway's folder missing?")

// findRecords returns the record files under some folders, each once. Every folder must have some.
func findRecords(dirs []string) (paths []string, err error) {
	for _, dir := range dirs {
		found, err := recordsUnder(dir, map[string]bool{})
		if err != nil {
			return nil, err
		}
		if len(found) == 0 {
			return nil, fmt.Errorf("no %s files under %s: were the nodes started with --audit?", extension, dir)
		}
		paths = append(paths, found...)
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}

// recordsUnder follows symbolic links, except to what it has seen.
func recordsUnder(root string, seen map[string]bool) (paths []string, err error) {
	if root, err = filepath.Abs(root); err == nil {
		root, err = filepath.EvalSymlinks(root)
	}
	if err != nil || seen[root] {
		return nil, err
	}
	seen[root] = true
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.Type() == fs.ModeSymlink:
			var linked []string
			linked, err = recordsUnder(path, seen)
			paths = append(paths, linked...)
		case !entry.IsDir() && filepath.Ext(path) == extension:
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

// noteOrphan is for a generation that has no beginning. Its first stage knows whose prompt it took.
func (t *trial) noteOrphan() {
	for _, o := range t.origins {
		if o.source == nil && o.name != "" {
			t.orphansOwners[o] = true
		}
	}
}

// noteHeard has each frame show that its sender ran, whatever its own record says.
func (t *trial) noteHeard() {
	latest := make([]clock.Time, len(t.origins))
	for _, b := range t.bindings {
		for _, e := range b.entries {
			if e.kind == record.Accepted {
				latest[e.origin] = max(latest[e.origin], e.at)
			}
		}
	}
	for i, o := range t.origins {
		if p := t.holderOf(o.name, o.epoch); p != nil {
			p.heard = max(p.heard, latest[i])
		} else if o.source != nil && o.name != "" && latest[i] != 0 {
			o.source = nil
			t.strangers[o] = min(latest[i], cmp.Or(t.strangers[o], never))
		}
	}
}

// endsUnexplained reports whether a process worked on after its record's end, and no kill may have cost it that tail.
// A frame can be accepted for as long as a lease after it was sent.
func (c *Checker) endsUnexplained(p *Process) bool {
	killed := func(f Fault) bool {
		return f.end() == never && !f.Cut && c.hits(&f, p) && f.start()-p.end < unsyncedTime
	}
	return c.options.AllFaults && !p.whole && p.heard-waitLimit-c.options.Tolerance > p.end && !slices.ContainsFunc(c.options.Faults, killed)
}

// missingOwner returns the name of a gateway that has generations and no record, or "".
func (c *Checker) missingOwner() string {
	named := map[*Process]bool{}
	for _, claims := range c.claims {
		for _, cl := range claims {
			named[cl.process] = true
		}
	}
	if c.headless || slices.ContainsFunc(c.processes, func(p *Process) bool { return !p.whole && !named[p] }) {
		return "" // a record that was cut before its claim may be anyone's
	}
	for o := range c.orphansOwners {
		if c.holderOf(o.name, o.epoch) == nil {
			return o.name
		}
	}
	return ""
}

// missingStage returns the name of a stage whose results were accepted and that has no record, or "".
func (c *Checker) missingStage() string {
	isKill := func(f Fault) bool { return f.end() == never && !f.Cut }
	if !c.options.AllRecords || c.headless && (!c.options.AllFaults || slices.ContainsFunc(c.options.Faults, isKill)) {
		return ""
	}
	for o, at := range c.strangers {
		lostItsClaim := func(p *Process) bool {
			return !p.whole && p.end < at+c.options.Tolerance && at-p.end < unsyncedTime && !c.hasOtherJob(p, o.name)
		}
		if c.holderOf(o.name, o.epoch) == nil && !slices.ContainsFunc(c.processes, lostItsClaim) {
			return o.name
		}
	}
	return ""
}

// hasOtherJob reports whether a process has claimed a name that shows it to be no replica of a stage.
func (c *Checker) hasOtherJob(p *Process, stage string) bool {
	_, _, index, err := roster.ParseStageName(roster.PublicName(stage))
	for name, claims := range c.claims {
		_, _, other, otherErr := roster.ParseStageName(roster.PublicName(name))
		differs := strings.HasPrefix(name, roster.GatewayPrefix) || err == nil && otherErr == nil && other != index
		if differs && slices.ContainsFunc(claims, func(cl claim) bool { return cl.process == p }) {
			return true
		}
	}
	return false
}

// unchecked returns why a finished record, from first to last, cannot show that the promises were kept, or nil.
func (c *Checker) unchecked(first, last clock.Time) error {
	if c.report.Generations == 0 {
		return ErrIdle
	}
	if c.report.Tokens > 0 && c.report.Steps == 0 {
		return errors.New("the record has tokens and no steps, so none was checked: are the stages' folders missing?")
	}
	if name := c.missingOwner(); name != "" {
		return fmt.Errorf("stages ran generations of %s that no record has, so those were not checked: is a record missing?", name)
	}
	if name := c.missingStage(); name != "" {
		return fmt.Errorf("%s gave results and has no record, so its steps were not checked: is a record missing or empty?", name)
	}
	if i := slices.IndexFunc(c.processes, c.endsUnexplained); i >= 0 {
		p := c.processes[i]
		return fmt.Errorf("process %d worked for %v after its record ends, so that was not checked: was its disk full?", p.pid, (p.heard - p.end).Round(time.Second))
	}
	for i := range c.options.Faults {
		switch f := &c.options.Faults[i]; {
		case !f.Covered:
		case !slices.ContainsFunc(c.processes, func(p *Process) bool { return c.hits(f, p) }):
			return fmt.Errorf(`fault %d is covered, but its "pid" or "name" fits no process in the record, so its waits were not checked`, i+1)
		case f.start() < first-c.options.Tolerance || f.start() > last+c.options.Tolerance:
			stamp := func(t clock.Time) string { return time.Unix(0, int64(t)).In(f.At.Location()).Format(time.RFC3339) }
			return fmt.Errorf(`fault %d is covered, but its "at" is outside the record, from %s to %s, so its waits were not checked`, i+1, stamp(first), stamp(last))
		}
	}
	return nil
}
