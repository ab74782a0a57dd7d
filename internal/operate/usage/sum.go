package usage

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"
	"unique"

	"golang.org/x/sync/errgroup"

	"fernhollow.example/baton/openai"
)

// Row is one key's usage of one tier on one day. A request belongs to the day, in UTC, of its first acceptance.
type Row struct {
	Day      string `json:"day"`
	Key      string `json:"key"`
	Tier     string `json:"tier"`
	Requests uint64 `json:"requests"`
	// Completed counts the requests whose answer was whole. The tokens are those of all.
	Completed    uint64 `json:"completed"`
	PromptTokens uint64 `json:"prompt_tokens"`
	CachedTokens uint64 `json:"cached_tokens"`
	OutputTokens uint64 `json:"output_tokens"`
}

// Report is the sum of some files, and what it may lack.
type Report struct {
	Rows []Row `json:"rows"`
	// Unended counts the requests that are known only from a snapshot: they still run, or a crash cut them.
	Unended uint64 `json:"unended_requests"`
	// Unanswered counts the requests that no row has, since they gave no token, and either failed or
	// computed nothing. A client that gives up on a gateway sends such a request again under a new id.
	Unanswered uint64 `json:"unanswered_requests"`
	// Torn counts the lines that were cut short, and Dropped those that gateways had no room for.
	Torn    uint64 `json:"torn_lines"`
	Dropped uint64 `json:"dropped_lines"`
	// Skipped has what the folders hold under other names than those of usage files.
	Skipped []string `json:"skipped_files,omitempty"`
}

type requestID [12]byte

// progress orders the lines of a request that have the same output.
type progress uint8

const (
	noRequest progress = iota // a note of dropped lines
	unended
	ended
	completed
)

const secondsPerDay = 24 * 60 * 60

// payer is what a bill is divided by.
type payer struct{ key, tier string }

func (p payer) compare(other payer) int {
	return cmp.Or(cmp.Compare(p.key, other.key), cmp.Compare(p.tier, other.tier))
}

// request is what a sum needs of a line.
type request struct {
	payer                  unique.Handle[payer]
	day                    int32
	prompt, cached, output uint32
	// naming ranks the line that gave the key: the furthest that knew it, and 0 if none did.
	naming   uint32
	progress progress
	failed   bool // at any gateway
	// computed has the parts of the prompt that lines with no token have computed.
	computed []part
}

// part is a range of a prompt's positions.
type part struct{ from, to uint32 }

// computedBelow counts the positions before an end that any of the lines has computed.
func (r request) computedBelow(end uint32) (count uint32) {
	var reached uint32
	for _, p := range slices.SortedFunc(slices.Values(r.computed), func(a, b part) int { return cmp.Compare(a.from, b.from) }) {
		if from, to := max(p.from, reached), min(p.to, end); from < to {
			count, reached = count+to-from, to
		}
	}
	return count
}

func requestOf(l *line) request {
	who := unique.Make(payer{l.Key, l.Tier})
	r := request{
		payer: who, day: int32(l.Accepted.Unix() / secondsPerDay), progress: ended,
		prompt: l.PromptTokens, cached: l.CachedTokens, output: l.OutputTokens,
	}
	if l.ComputedTokens > 0 {
		r.computed = []part{{l.CachedTokens, l.CachedTokens + l.ComputedTokens}}
	}
	switch l.Outcome {
	case dropped:
		r.progress, r.output = noRequest, l.Lines
	case running:
		r.progress = unended
	case openai.Completed:
		r.progress = completed
	case openai.Failed:
		r.failed, r.computed = true, nil
	default:
	}
	if !l.KeyUnknown {
		r.naming = r.output*uint32(completed+1) + uint32(r.progress)
	}
	return r
}

// answered is false for a request that ended before its first token.
func (r request) answered() bool { return r.output > 0 || r.progress == completed }

// billed applies the rules that need all of a request's lines.
func (r request) billed() request {
	switch {
	case !r.answered() && r.failed:
		r.prompt, r.cached = 0, 0
	case !r.answered():
		r.prompt, r.cached = r.computedBelow(r.prompt), 0
	case r.computed != nil:
		r.cached -= r.computedBelow(r.cached)
	}
	return r
}

// isPast leaves no tie that could make a sum depend on the order of the files.
func (r request) isPast(other request) bool {
	return cmp.Or(cmp.Compare(r.output, other.output), cmp.Compare(r.progress, other.progress),
		cmp.Compare(r.prompt, other.prompt), cmp.Compare(r.cached, other.cached), r.payer.Value().compare(other.payer.Value())) > 0
}

var tierRanks = map[string]int{"batch": -1, "priority": 1}

// merge returns the further of two lines of a request, with the highest tier and the fewest cached tokens of those
// that gave it a token. Otherwise a client could pay less by finishing an answer as batch work, or by replaying it.
func merge(further, other request) request {
	if other.isPast(further) {
		further, other = other, further
	}
	if other.naming > further.naming {
		further.payer, further.naming = unique.Make(payer{other.payer.Value().key, further.payer.Value().tier}), other.naming
	}
	further.computed, further.failed = append(further.computed, other.computed...), further.failed || other.failed
	if other.output == 0 {
		return further
	}
	further.cached = min(further.cached, other.cached)
	who, tier := further.payer.Value(), other.payer.Value().tier
	if tierRanks[tier] > tierRanks[who.tier] {
		further.payer = unique.Make(payer{who.key, tier})
	}
	return further
}

// Sum reads files and folders. It fails for a line that is neither a record nor the start of one.
func Sum(ctx context.Context, paths []string) (Report, error) {
	var all ledger
	defer all.close()
	readings := map[string]*reading{}
	// A file may be renamed or packed between the listing and the reading, so the sum ends with a listing that has nothing new.
	for {
		found := finder{visited: map[string]bool{}}
		for _, path := range paths {
			if err := found.add(path); err != nil {
				return Report{}, err
			}
		}
		known := len(readings)
		if err := all.readNew(ctx, found.files, readings); err != nil {
			return Report{}, err
		}
		if len(readings) > known {
			continue
		}
		if all.empty() {
			return Report{}, fmt.Errorf("found no usage record in %s", strings.Join(paths, ", "))
		}
		report, err := all.sum()
		if err != nil {
			return Report{}, err
		}
		report.Skipped = found.skipped
		for _, r := range readings {
			report.Torn += uint64(r.torn)
		}
		return report, nil
	}
}

// reading is how the reading of one file ended.
type reading struct {
	torn int
	err  error
}

// readNew reads the files that have no reading yet. One that was missing is an error only if it is listed again.
func (l *ledger) readNew(ctx context.Context, files []string, readings map[string]*reading) error {
	for _, path := range files {
		if r := readings[path]; r != nil && r.err != nil {
			return r.err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, path := range files {
		if readings[path] != nil {
			continue
		}
		r := &reading{}
		readings[path] = r
		group.Go(func() error {
			r.torn, r.err = readFile(ctx, path, l.add)
			return ignoreAbsence(r.err)
		})
	}
	return group.Wait()
}

func (l *ledger) sum() (Report, error) {
	type place struct {
		day   int32
		payer unique.Handle[payer]
	}
	report, rows := Report{Rows: []Row{}}, map[place]int{}
	err := l.each(func(r request) {
		if r.progress == noRequest {
			report.Dropped += uint64(r.output)
			return
		}
		if r = r.billed(); !r.answered() && r.prompt == 0 {
			report.Unanswered++
			return
		}
		at, found := rows[place{r.day, r.payer}]
		if !found {
			at = len(report.Rows)
			rows[place{r.day, r.payer}] = at
			day := time.Unix(int64(r.day)*secondsPerDay, 0).UTC().Format(time.DateOnly)
			report.Rows = append(report.Rows, Row{Day: day, Key: r.payer.Value().key, Tier: r.payer.Value().tier})
		}
		report.Rows[at].add(r)
		if r.progress == unended {
			report.Unended++
		}
	})
	slices.SortFunc(report.Rows, func(a, b Row) int {
		return cmp.Or(cmp.Compare(a.Day, b.Day), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Tier, b.Tier))
	})
	return report, err
}

func (row *Row) add(r request) {
	row.Requests++
	if r.progress == completed {
		row.Completed++
	}
	row.PromptTokens += uint64(r.prompt)
	row.CachedTokens += uint64(r.cached)
	row.OutputTokens += uint64(r.output)
}
