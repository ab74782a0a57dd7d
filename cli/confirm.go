package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/operate/control"
)

const (
	progressInterval = 500 * time.Millisecond
	// silencePatience is how long a command tries a process or a directory that does not answer. It outlasts a dead process's lease.
	silencePatience = 15 * time.Second
)

func (t *target) askAll(ctx context.Context, question control.Question) (control.Census, error) {
	return control.AskAll(ctx, t.directory, t.dataPlane, question)
}

// confirm returns once every gateway has the question's controls, and its place has no work.
// It says what it waits for whenever that changes.
func (t *target) confirm(ctx context.Context, question control.Question, progress io.Writer, expected ...directory.Record) (control.Census, error) {
	var census control.Census
	for said, heardAt := "", time.Now(); ; {
		var err error
		if census = census.AskGatewaysAgain(ctx); census.Done() || len(census.Silent) > 0 {
			census, err = control.AskAll(ctx, t.directory, t.dataPlane, question, expected...)
			expected = census.Expected
		}
		news := fmt.Sprintf("still there: streams %d, standbys %d", census.Streams, census.Copies)
		switch err = errors.Join(err, errors.Join(census.Silent...)); {
		case err == nil && census.Done():
			return census, nil
		case err != nil && time.Since(heardAt) > silencePatience:
			return census, err
		case err != nil:
			news = fmt.Sprint("waiting: ", err)
		case census.Open > 0:
			news += fmt.Sprint("; gateways yet to obey the cordon: ", census.Open)
		}
		if err == nil {
			heardAt = time.Now()
		}
		if news != said {
			fmt.Fprintln(progress, news)
		}
		said = news
		select {
		case <-time.After(progressInterval):
		case <-ctx.Done():
			return census, errors.Join(ctx.Err(), err)
		}
	}
}
