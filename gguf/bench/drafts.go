package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
)

// leastWithDrafts is the goal for text that drafts do not help, as a share of the speed without them.
const leastWithDrafts = 0.97

// costOfDrafts compares baton with itself, in many pairs of short runs. Those differ by a tenth or more with no drafts at all,
// by how streams happen to share batches. So it also gives the noise, and counts the drafts.
func (b *bench) costOfDrafts(ctx context.Context, l load) (result, error) {
	runs, made, kept := 5*b.Runs, 0, 0
	speeds, err := b.takeTurns(ctx, l, runs, []starter{
		func() (*system, error) { return b.startBaton(ctx, append(b.shape(2, 1), "--stage-metrics")...) },
		func() (*system, error) { return b.startBaton(ctx, slices.Concat(b.shape(2, 1), noDrafts)...) },
	}, func(systems []*system) (err error) {
		made, kept, err = systems[0].countDrafts()
		return err
	})
	if err != nil {
		return result{}, err
	}
	var ratios []float64
	for run := range runs {
		ratios = append(ratios, speeds[0][run]/speeds[1][run])
	}
	mean, doubt := geometricMean(ratios)
	text := fmt.Sprintf("%s / no drafts %s; pairs %.3f, mean %.3f ± %.3f; %d of %d drafts kept in %d tokens; goal %v",
		spread(speeds[0]), spread(speeds[1]), median(ratios), mean, doubt, kept, made, runs*l.streams*l.reply, leastWithDrafts)
	return result{text, median(ratios) >= leastWithDrafts}, nil
}

// geometricMean also returns its standard error.
func geometricMean(values []float64) (mean, doubt float64) {
	var sum, squares float64
	for _, value := range values {
		sum, squares = sum+math.Log(value), squares+math.Pow(math.Log(value), 2)
	}
	n := float64(len(values))
	mean = math.Exp(sum / n)
	return mean, mean * math.Sqrt(max(squares-sum*sum/n, 0)/(n-1)/n)
}

// countDrafts asks the first stage.
func (s *system) countDrafts() (made, kept int, err error) {
	log, err := os.ReadFile(filepath.Join(s.dir, "logs", modelName+"-r0-s0.log"))
	url := regexp.MustCompile(`url=(http://\S+)`).FindSubmatch(log)
	if url == nil {
		return 0, 0, errors.Join(err, errors.New("the first stage's log names no address for metrics"))
	}
	response, err := http.Get(string(url[1]) + "/metrics")
	if err != nil {
		return 0, 0, err
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	count := func(name string) int {
		found := regexp.MustCompile(`(?m)^` + name + `\S* (\d+)$`).FindSubmatch(metrics)
		if found == nil {
			err = errors.Join(err, fmt.Errorf("the first stage has no %s", name))
			return 0
		}
		n, _ := strconv.Atoi(string(found[1]))
		return n
	}
	made, kept = count("baton_stage_drafts_total"), count("baton_stage_drafts_kept_total")
	return made, kept, err
}
