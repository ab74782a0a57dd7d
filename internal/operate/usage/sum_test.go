package usage

import (
	"bytes"
	"compress/gzip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"fernhollow.example/baton/openai"
)

// sample is what the first version wrote. It must never change.
const sample = "testdata/usage-v1.jsonl"

var sampleSum = Report{Unended: 1, Unanswered: 1, Dropped: 7, Rows: []Row{
	{Day: "2027-01-07", Key: "search", Tier: "standard", Requests: 1, Completed: 1, PromptTokens: 1000, CachedTokens: 64, OutputTokens: 150},
	{Day: "2027-01-08", Key: "café", Tier: "batch", Requests: 1, PromptTokens: 5, OutputTokens: 40},
	{Day: "2027-01-08", Key: "search", Tier: "priority", Requests: 1, PromptTokens: 20, OutputTokens: 3},
	{Day: "2027-01-08", Key: "search", Tier: "standard", Requests: 1, PromptTokens: 20, OutputTokens: 3},
}}

func sampleText(t *testing.T) string {
	t.Helper()
	text, err := os.ReadFile(sample)
	must(t, err)
	return string(text)
}

// folderWith returns a new folder that has one file.
func folderWith(t *testing.T, name, content string) string {
	t.Helper()
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
	return dir
}

func TestLinesAreWrittenAsInTheSample(t *testing.T) {
	var written []byte
	_, err := readFile(t.Context(), sample, func(_ requestID, l *line) { written = l.appendTo(written) })
	if err != nil || string(written) != sampleText(t) {
		t.Errorf("got %v and\n%s", err, written)
	}
}

func TestTheSampleHasOneSumHoweverItWasCopied(t *testing.T) {
	text := sampleText(t)
	lines := slices.Collect(strings.Lines(text))
	slices.Reverse(lines)
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write([]byte(text))
	must(t, packer.Close())
	for name, content := range map[string]string{
		"plain.jsonl":      text,
		"reversed.jsonl":   strings.Join(lines, ""),
		"windows.jsonl":    strings.Repeat("\ufeff"+strings.ReplaceAll(text, "\n", "\r\n\r\n"), 2),
		"wide.jsonl":       wide,
		"joined.jsonl":     strings.ReplaceAll(text, "\n", ""),
		"newer.jsonl":      strings.ReplaceAll(text, "}\n", `,"region":"eu"}`+"\n"),
		"usage-1.jsonl.1":  text + strings.Repeat("\x00", 1<<17),
		"usage-1.jsonl.gz": packed.String(),
		"january.jsonl.gz": packed.String(),
		"JANUARY.JSONL.GZ": packed.String(),
		"may.jsonl.gz.1":   packed.String(),
	} {
		root := folderWith(t, "notes.txt", "not for the sum")
		must(t, os.Symlink(folderWith(t, name, content), filepath.Join(root, "link")))
		must(t, os.Symlink(root, filepath.Join(root, "loop")))
		want := sampleSum
		want.Skipped = []string{filepath.Join(root, "notes.txt")}
		if got := sumOf(t, root); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestALineThatIsTornAnywhereLosesOnlyItself(t *testing.T) {
	for whole := range strings.Lines(sampleText(t)) {
		whole = strings.TrimSpace(whole)
		for cut := 1; cut < len(whole); cut++ {
			for rest, want := range map[string]int{"": 0, "\x00\x00": 0, whole: 1} {
				taken := 0
				torn, err := readLine([]byte(whole[:cut]+rest), func(requestID, *line) { taken++ })
				if err != nil || torn != 1 || taken != want {
					t.Errorf("%q: %d taken, %d torn, %v", whole[:cut]+rest, taken, torn, err)
				}
			}
		}
	}
}

func TestAnyOtherDamageIsNamedAndGivesNoSum(t *testing.T) {
	first, _, _ := strings.Cut(sampleText(t), "\n")
	for want, change := range map[string][2]string{
		"version 2":          {`"v":1`, `"v":2`},
		"not a usage record": {first, "day,key"},
		"/prompt_tokens":     {"1000", "-1"},
		`"output_tokens"`:    {"output_tokens", "tokens"},
		`"key"`:              {`"key"`, `"kye"`},
		"its id":             {"e401", "e4"},
	} {
		dir := folderWith(t, "a.jsonl", first+"\n"+strings.Replace(first, change[0], change[1], 1))
		if _, err := Sum(t.Context(), []string{dir}); err == nil || !strings.Contains(err.Error(), "a.jsonl, line 2") || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	if _, err := Sum(t.Context(), []string{t.TempDir(), folderWith(t, "empty.jsonl", "")}); err == nil {
		t.Error("an empty folder or file has a sum")
	}
}

var ordersOfThree = [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}}

// A client may ask for a lower tier as it resumes before the last token, or sends its ticket again.
func TestARequestIsBilledAtTheHighestTierThatGaveItAToken(t *testing.T) {
	lines := []*line{
		{Tier: "priority"}, {Tier: "standard", OutputTokens: 99}, {Tier: "batch", OutputTokens: 100, Outcome: openai.Completed},
	}
	want := []Row{{Day: "1970-01-01", Tier: "standard", Requests: 1, Completed: 1, OutputTokens: 100}}
	for _, order := range ordersOfThree {
		var all ledger
		for _, i := range order {
			lines[i].Accepted = time.Unix(0, 0)
			all.add(requestID{}, lines[i])
		}
		if got, _ := all.sum(); !slices.Equal(got.Rows, want) {
			t.Errorf("in the order %v, got %+v", order, got)
		}
	}
}

// A try from the first cursor, or with the same ticket, has the same id and finds the prompt cached.
func TestAReplayIsNotBilledAsCached(t *testing.T) {
	lines := []*line{{}, {CachedTokens: 64, OutputTokens: 9}, {CachedTokens: 960, OutputTokens: 10, Outcome: openai.Completed}}
	for _, order := range ordersOfThree {
		var all ledger
		for _, i := range order {
			all.add(requestID{}, lines[i])
		}
		report, _ := all.sum()
		if got := report.Rows[0]; got.CachedTokens != 64 || got.OutputTokens != 10 {
			t.Errorf("in the order %v, got %+v", order, got)
		}
	}
}

func TestALineThatKnewItsKeyNamesThePayer(t *testing.T) {
	first := line{V: version, ID: strings.Repeat("ab", 12), Accepted: time.Now(), Key: "alice", Tier: "standard", Outcome: openai.Cut}
	last := first
	last.Key, last.KeyUnknown, last.OutputTokens, last.Outcome = "key-08de7007", true, 9, openai.Completed
	for _, text := range [][]byte{last.appendTo(first.appendTo(nil)), first.appendTo(last.appendTo(nil))} {
		rows := sumOf(t, folderWith(t, "usage.jsonl", string(text))).Rows
		if len(rows) != 1 || rows[0].Key != "alice" || rows[0].OutputTokens != 9 {
			t.Errorf("got %+v", rows)
		}
	}
}

func TestAPromptThatWasComputedIsPaidForOnce(t *testing.T) {
	left := line{V: version, ID: strings.Repeat("ab", 12), Accepted: time.Now(), Key: "a", Tier: "standard", PromptTokens: 100, Outcome: openai.Cancelled}
	resumed := left
	resumed.CachedTokens, resumed.OutputTokens, resumed.Outcome = 90, 5, openai.Completed
	left.ComputedTokens = 80
	failed := left
	failed.Outcome = openai.Failed
	crashed, cut := left, left
	crashed.Outcome, cut.Outcome, cut.ComputedTokens = running, openai.Cut, 0
	piece := func(from, count uint32) line {
		l := left
		l.CachedTokens, l.ComputedTokens = from, count
		return l
	}
	for _, c := range []struct {
		lines []line
		want  [2]uint64
	}{
		{[]line{left}, [2]uint64{80, 0}},
		{[]line{failed}, [2]uint64{0, 0}},
		{[]line{left, resumed}, [2]uint64{100, 10}},
		{[]line{piece(0, 35), piece(30, 30), piece(30, 30), piece(60, 35), resumed}, [2]uint64{100, 0}},
		{[]line{piece(0, 5), piece(80, 15), resumed}, [2]uint64{100, 75}},
		{[]line{piece(10, 35), piece(40, 30)}, [2]uint64{60, 0}},
		{[]line{crashed, cut}, [2]uint64{80, 0}},
		{[]line{crashed, cut, failed}, [2]uint64{0, 0}},
		{[]line{crashed, cut, resumed}, [2]uint64{100, 10}},
		{[]line{crashed, failed, resumed}, [2]uint64{100, 10}},
	} {
		for first := range c.lines {
			var text []byte
			for _, l := range slices.Concat(c.lines[first:], c.lines[:first]) {
				text = l.appendTo(text)
			}
			var got [2]uint64
			for _, row := range sumOf(t, folderWith(t, "usage.jsonl", string(text))).Rows {
				got = [2]uint64{row.PromptTokens, row.CachedTokens}
			}
			if got != c.want {
				t.Errorf("%s: got %v, want %v", text, got, c.want)
			}
		}
	}
}
