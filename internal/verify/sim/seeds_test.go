package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/audit"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first seed that TestSeeds runs")
	seedCount = flag.Uint64("seeds", 400, "how many seeds TestSeeds runs")
	onlyMode  = flag.String("mode", "", "skip the seeds of other modes")
	stopAt    = flag.String("until", "", "stop once the checker finds this promise broken, or the simulator a problem with this text")
	traced    = flag.Bool("trace", false, "print every message and fault; for one seed or one test")
)

func tracer() io.Writer {
	if *traced {
		return os.Stdout
	}
	return nil
}

// tally sums up a batch of seeds.
type tally struct {
	mu                                  sync.Mutex
	events, generations, failed         int
	steps, redone, failovers, fenced, n int
	replayed, replaying                 int // tokens, and the seeds that had any
	worstWait                           time.Duration
	digest                              uint64              // of all records, so that a refactoring can show that it has changed no run
	failures                            map[string][]uint64 // by symptom
	earliest                            *Result
	reached                             [situationCount]int
}

var particulars = regexp.MustCompile(`(?s)\n.*|\d[\d.]*(ms|µs|ns|s)?`)

func (t *tally) add(r *Result) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f := &r.Report.Figures
	t.n++
	t.events, t.generations, t.failed = t.events+r.Events, t.generations+f.Generations, t.failed+f.Failed
	t.steps, t.redone, t.failovers, t.fenced = t.steps+f.Steps, t.redone+f.RedoneSteps, t.failovers+f.Failovers, t.fenced+f.FencedFrames
	t.replayed, t.replaying = t.replayed+r.Replayed, t.replaying+min(r.Replayed, 1)
	t.worstWait, t.digest = max(t.worstWait, f.WorstWait), t.digest+r.Digest
	for s, did := range r.reached {
		if did {
			t.reached[s]++
		}
	}
	if r.OK() {
		return
	}
	var symptom string
	if r.Report.OK() {
		symptom = "simulator: " + particulars.ReplaceAllString(r.Problems[0], "N")
	} else {
		v := r.Report.Violations[0]
		symptom = fmt.Sprintf("checker: %s: %s", v.Promise, particulars.ReplaceAllString(v.What, "N"))
	}
	symptom = r.Mode + ": " + symptom
	t.failures[symptom] = append(t.failures[symptom], r.Seed)
	if t.earliest == nil || r.Seed < t.earliest.Seed {
		t.earliest = r
	}
}

func TestSeeds(t *testing.T) {
	// The live heap is tiny, so by default the collector would run all the time.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(runtime.GOMAXPROCS(0)) << 27))
	sum := tally{failures: map[string][]uint64{}}
	var next atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < *seedCount; i = next.Add(1) - 1 {
				run := Run
				switch {
				case *onlyMode == longHistories:
					run = runHistories
				case *onlyMode == forksMode.name:
					run = runForks
				case *onlyMode == resumesMode.name:
					run = runResumes
				case *onlyMode == prefixesMode:
					run = runWithPrefixes
				case *onlyMode == draftsMode:
					run = runWithDrafts
				case *onlyMode == tiersMode:
					run = runInTiers
				case *onlyMode == ticketsMode:
					run = runWithTickets
				case *onlyMode == cellsMode:
					run = runInCells
				case *onlyMode == zonesMode.name:
					run = runZones
				case *onlyMode == juriesMode.name:
					run = runJuries
				case *onlyMode == flawsMode.name:
					run = runFlaws
				case *onlyMode != "" && modeOf(*firstSeed+i).name != *onlyMode:
					continue
				}
				r := run(*firstSeed+i, tracer())
				sum.add(&r)
				if r.Report.Broken[audit.Promise(*stopAt)] > 0 || *stopAt != "" && strings.Contains(fmt.Sprint(r.Problems), *stopAt) {
					t.Logf("caught at seed %d: %s", r.Seed, *stopAt)
					next.Store(*seedCount)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds from %d: %d events, %d generations (%d failed), %d steps (%d redone), %d failovers, %d fenced frames, worst covered wait %v, digest %016x",
		sum.n, *firstSeed, sum.events, sum.generations, sum.failed, sum.steps, sum.redone, sum.failovers, sum.fenced, sum.worstWait, sum.digest)
	t.Logf("%7d seeds: a resume took %d tokens one at a time, since no transcript had them", sum.replaying, sum.replayed)
	for s, seeds := range sum.reached {
		t.Logf("%7d seeds: %s", seeds, situationNames[s])
	}
	if sum.earliest != nil {
		t.Error(sum.earliest)
	}
	for _, symptom := range slices.Sorted(maps.Keys(sum.failures)) {
		seeds := slices.Sorted(slices.Values(sum.failures[symptom]))
		t.Errorf("%d seeds, such as %v: %s", len(seeds), seeds[:min(len(seeds), 5)], symptom)
	}
}

// TestSeedsThatOnceFailed runs every seed that is known to have found a bug. A change to the
// protocol changes what a seed does, so the mutants and the scripted tests pin the bugs themselves.
func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	for bug, seeds := range map[string][]uint64{
		"a spare's answer to a seal was taken for a later one": {
			551, 719, 879, 1189, 1301, 1447, 1709, 2551, 3160, 7560, 11058, 11319, 12028, 13123, 18239, 18611, 20836, 23183, 25251, 25784, 28687, 29647,
		},
		"a second heir's rebuild counted as progress":                               {3809, 4013},
		"preempted streams crawled, or their results starved a long one":            {961054, 2952670},
		"results sent to the wrong stage ended a link":                              {17542},
		"reused state was spliced onto another log":                                 {1537, 4584, 7373, 11468, 17715},
		"a stall from overlapping data or from a stale report":                      {52568, 56498, 64098, 70424, 79440},
		"a rename put off freeing a dead gateway's state":                           {75330, 138866, 176331, 208268},
		"a queued copy kept state while there was no lease":                         {145217},
		"a generation went home before its heir could complain":                     {1244, 1724, 3028, 3284, 3356},
		"the simulated watch missed a change during a pause":                        {359944},
		"the checker or the simulator demanded the impossible":                      {2749, 2902, 3606, 5182, 6086, 6454, 12709, 13533, 18021, 19069, 372604, 950468, 20158289},
		"strikes that a stream had passed came back":                                {94080873},
		"a strike came too late for the choice of an heir, or for another's doubt":  {66002913, 110364981},
		"a retry waited for a verdict that nobody would give":                       {110017089, 110103981},
		"a reader had a position from reused state":                                 {909322, 1089138},
		"a promoted standby that was still in the store could not be displaced":     {10107802},
		"a reader that subscribed early was served from reused state unchecked":     {7079234},
		"state with a kept position was taken over again":                           {68474},
		"an owner with no permit yet looked out of touch":                           {4078606},
		"gateways passed a client round for ever":                                   {3957, 22085, 9326397},
		"a reader with no room elsewhere was blamed for ever":                       {11933972},
		"a reader never learned that its connection was reset":                      {20159938},
		"a failed call made the model look free":                                    {615160},
		"a simulated gateway outlived its replacement":                              {63987, 729979},
		"memory that waited for a handover, which waited for memory":                {195, 77291, 81419, 111958},
		"poison lay beyond the end of its trial":                                    {1031481, 1037049},
		"one long call made a hung one look usual":                                  {1014339},
		"a hung trial's exit went unproven":                                         {2065665, 2111829},
		"a spare took over before poison was judged":                                {393, 2337, 7173},
		"a client hung up just as its poison struck":                                {1245, 18693, 21093},
		"poison ended a spare whose link then just lapsed":                          {101445, 146289, 159393},
		"a resume cleared the strikes of the generation that it overlapped":         {7532601, 8088309, 9241713, 1183149, 2029701},
		"an heir could not leave an engine that hung before it had caught up":       {22272081},
		"exports that failed between turns in memory ended a request":               {258813, 263037, 592317},
		"a generation's notes outgrew a whole stage":                                {520050226, 520076974},
		"nobody asked an idle holder whether its call had ended":                    {600163466},
		"one wipe struck a stream and its spare":                                    {520063043},
		"turns over a slow disk gave one token each":                                {1059118, 2013442, 5054866, 50052358, 50119018, 81006958, 81019402},
		"a resume on trial got a standby":                                           {2243577},
		"a standby was dropped just before the death that its copy caused":          {2052309},
		"a resume got past a strike that lay ahead of it":                           {142461},
		"a stage went home to a slow holder before its heir had caught up":          {3096220, 3118024},
		"a resume passed over state that was still there":                           {5310, 13926, 1007856, 1033426},
		"a reader waited for a log that only a damaged store had":                   {2038, 58714, 118486},
		"a run ended before a holder knew that it had lost its name":                {312290220},
		"a resume got a binding that its owner had given up":                        {311090159, 311519957},
		"a standby went over the limit, or took a stored turn's place":              {311923738, 312169324},
		"a drained newcomer evicted its successor":                                  {206037577},
		"a stage had no holder, or a slow network, and the judge did not know":      {200058914, 311015991, 311545633, 311997821},
		"a holder gave up its outputs for the dead links of another on its machine": {44968},
		"a resume took a binding that had handed back":                              {149646, 208890, 215766, 219906, 222618},
		"the end of a rebuild was counted as steps":                                 {70054774, 91008528, 93018062, 94041850},
		"a spare ran steps while its stage was sought":                              {83021892},
		"a last request began as the poisonous one did":                             {93021549},
		"a step that a hang-up had left was counted against a later turn in memory": {95280478, 97016650},
		"late news of positions that had passed counted as progress":                {97022381},
		"a turn in memory freed a result that a resume lacked":                      {120008422},
		"a simulated newcomer asked for a drain once dead":                          {23527385},
		"late news of progress was dated by a guess":                                {500004929},
		"a stage handed results on after it had told a resume of them":              {9013398},
		"a dropped copy was granted memory, which was never freed":                  {1258, 31043026},
	} {
		for _, seed := range seeds {
			if r := Run(seed, nil); !r.OK() {
				t.Errorf("%s:\n%v", bug, &r)
			}
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	digests := map[uint64]bool{}
	for seed := range uint64(40) {
		a, b := Run(seed, nil), Run(seed, io.Discard)
		if a.Digest != b.Digest || a.Events != b.Events {
			t.Errorf("seed %d ran in two ways", seed)
		}
		digests[a.Digest] = true
	}
	if len(digests) != 40 {
		t.Errorf("40 seeds gave only %d different runs", len(digests))
	}
}
