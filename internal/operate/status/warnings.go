package status

import (
	"fmt"
	"slices"
	"strings"
)

// mostNamed is how many things a sentence names before it counts the rest.
const mostNamed = 3

// Outages returns a sentence for each thing that stops all requests, for some model.
func (r Report) Outages() []string {
	groups := r.ServedGroups()
	if len(groups) == 0 {
		return append(r.missingStages(func(Process) bool { return true }), "no gateway is serving")
	}
	var outages []string
	for _, group := range groups {
		for _, outage := range r.missingStages(func(p Process) bool { return p.Group() == group }) {
			outages = append(outages, outage+group.apartFrom(groups))
		}
	}
	return outages
}

// Group is what processes must have in common to share a route.
type Group struct {
	Model    string
	Protocol int
}

// Group returns the process's group.
func (p Process) Group() Group { return Group{p.Model, p.Protocol} }

// ServedGroups returns the groups that have a serving gateway.
func (r Report) ServedGroups() (groups []Group) {
	for _, gateway := range r.Gateways {
		if gateway.serves() && !slices.Contains(groups, gateway.Group()) {
			groups = append(groups, gateway.Group())
		}
	}
	return groups
}

// apartFrom returns the words that tell a group from the others.
func (g Group) apartFrom(all []Group) string {
	var marks []string
	if slices.ContainsFunc(all, func(other Group) bool { return other.Model != g.Model }) {
		marks = append(marks, "the model settings "+g.Model)
	}
	if slices.ContainsFunc(all, func(other Group) bool { return other.Model == g.Model && other != g }) {
		marks = append(marks, fmt.Sprint("protocol ", g.Protocol))
	}
	if len(marks) == 0 {
		return ""
	}
	return " with " + Listed(marks)
}

// missingStages looks only at the processes that count.
func (r Report) missingStages(counts func(Process) bool) []string {
	depth, served := 1, map[int]bool{}
	for _, p := range slices.Concat(r.Gateways, r.Endpoints) {
		if counts(p) {
			depth = max(depth, p.Stages, p.Stage+1)
		}
	}
	for _, p := range r.Endpoints {
		if counts(p) && (p.serves() || p.State == Joining) {
			served[p.Stage] = true
		}
	}
	var missing []string
	for stage := range depth {
		if !served[stage] {
			missing = append(missing, fmt.Sprint(stage))
		}
	}
	switch len(missing) {
	case 0:
		return nil
	case 1:
		return []string{"no replica serves stage " + missing[0]}
	}
	return []string{"no replica serves stages " + Listed(missing)}
}

// Faults returns a sentence for each other thing that needs an operator. Processes with the same
// trouble share one.
func (r Report) Faults() (faults []string) {
	if r.DirectoryFault != "" {
		faults = append(faults, Explained("the directory cannot take writes", r.DirectoryFault))
	}
	for _, kind := range []struct {
		plural string
		rows   []Process
	}{{"directory members", r.Directories}, {"gateways", r.Gateways}, {"stages", r.Endpoints}} {
		troubled := slices.DeleteFunc(slices.Clone(kind.rows), func(p Process) bool { return p.trouble() == "" })
		slices.SortStableFunc(troubled, func(a, b Process) int { return rank(b.State) - rank(a.State) })
		var troubles []string
		sufferers := map[string][]Process{}
		for _, p := range troubled {
			trouble := p.trouble()
			if sufferers[trouble] == nil {
				troubles = append(troubles, trouble)
			}
			sufferers[trouble] = append(sufferers[trouble], p)
		}
		for _, trouble := range troubles {
			faults = append(faults, Sentence(sufferers[trouble], kind.plural, trouble))
		}
	}
	return faults
}

// Warnings returns the outages and then the faults.
func (r Report) Warnings() []string {
	var warnings []string
	if r.NoDirectory != nil {
		warnings = append(warnings, r.NoDirectory.String())
	}
	for _, outage := range r.Outages() {
		warnings = append(warnings, outage+", so requests are refused")
	}
	return append(warnings, r.Faults()...)
}

// trouble completes "it is", or is empty. A process that is gone for no known reason may have been stopped on purpose.
func (p Process) trouble() string {
	switch {
	case p.serves():
		return p.Reason
	case p.State == Cordoned && p.Reason != "": // that is not why it is cordoned
		return "cordoned, and " + p.Reason
	case p.Reason != "" || p.State == Unreachable || p.State == Lapsed:
		return Explained(string(p.State), p.Reason)
	}
	return ""
}

// Sentence says what processes of one kind are, such as "8 stages on rack-3 are missing".
func Sentence(processes []Process, plural, predicate string) string {
	if len(processes) == 1 {
		return Describe(processes, plural) + " is " + predicate
	}
	return Describe(processes, plural) + " are " + predicate
}

// Describe names or counts processes of one kind, with their hosts.
func Describe(processes []Process, plural string) string {
	var names, hosts []string
	for _, p := range processes {
		names = append(names, p.Name)
		if p.Host != "" {
			hosts = append(hosts, p.Host)
		}
	}
	subject := Listed(names)
	if len(names) > mostNamed {
		subject = fmt.Sprintf("%d %s", len(names), plural)
	}
	if len(hosts) > 0 {
		slices.Sort(hosts)
		subject += " on " + Listed(slices.Compact(hosts))
	}
	return subject
}

// Listed joins words as a sentence would. It counts all but the first few.
func Listed(words []string) string {
	switch last := len(words) - 1; {
	case len(words) > mostNamed:
		return fmt.Sprintf("%s and %d more", strings.Join(words[:mostNamed-1], ", "), len(words)-mostNamed+1)
	case last > 0:
		return strings.Join(words[:last], ", ") + " and " + words[last]
	}
	return strings.Join(words, "")
}

// Explained adds a reason to a statement, if there is one.
func Explained(statement, reason string) string {
	switch {
	case reason == "":
		return statement
	case strings.Contains(reason, "("): // brackets in brackets are hard to read
		return statement + ": " + reason
	}
	return statement + " (" + reason + ")"
}
