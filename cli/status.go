package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/internal/operate/breakdown"
	"fernhollow.example/baton/internal/operate/status"
)

const watchInterval = 500 * time.Millisecond // as often as holders report their load

// directoryHeadStart spares the gateways while the directory is well. A gateway waits for the directory
// too before it answers, so asking only after this command's own wait would double that.
const directoryHeadStart = 500 * time.Millisecond

type statusCommand struct {
	JSON  bool `help:"Print JSON, for programs. With --watch, one object to a line."`
	All   bool `help:"List every stage in full, and where each process's time goes. Otherwise a large cluster is shown as a grid, with the times of a sample of its stages, and --json has no times."`
	Watch bool `short:"w" help:"Keep the status up to date, through outages too, until Ctrl-C."`

	outageFlags

	survey breakdown.Survey
}

func (c *statusCommand) Run(ctx context.Context, stdout io.Writer) error {
	read := c.cluster().Status
	if !c.isLocal() {
		directory, err := c.connect()
		if err != nil {
			return err
		}
		defer directory.Close()
		read = func(ctx context.Context) (status.Report, error) { return c.readStatus(ctx, directory) }
	}
	for {
		report, err := c.readOrAsk(ctx, read)
		switch {
		case c.Watch && ctx.Err() != nil:
			return nil
		case err != nil && len(report.Gateways) > 0 && !c.Watch:
			return errors.Join(c.show(ctx, stdout, report, nil), err)
		case len(report.Gateways) > 0:
			err = c.show(ctx, stdout, report, nil)
		case c.Watch || err == nil:
			err = c.show(ctx, stdout, report, err)
		}
		if err != nil || !c.Watch {
			return err
		}
		select {
		case <-time.After(watchInterval):
		case <-ctx.Done():
		}
	}
}

// readOrAsk turns to the gateways if the directory does not answer. It then returns their report, and its error.
func (c *statusCommand) readOrAsk(ctx context.Context, read func(context.Context) (status.Report, error)) (status.Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ask := sync.OnceValues(func() (status.Report, error) { return c.askGateways(ctx) })
	defer time.AfterFunc(directoryHeadStart, func() { _, _ = ask() }).Stop()

	report, err := read(ctx)
	if err == nil {
		c.gatewayCache().save(report)
		return report, nil
	}
	if !errors.Is(err, etcd.ErrNoQuorum) {
		return status.Report{}, err
	}
	report, askErr := ask()
	return report, outageError(err, askErr)
}

func (c *statusCommand) askGateways(ctx context.Context) (status.Report, error) {
	dataPlane, gateways, err := c.knownGateways()
	if err != nil {
		return status.Report{}, err
	}
	return status.AskGateways(ctx, dataPlane, gateways)
}

// show prints a report or, while watching, the reason why there is none.
func (c *statusCommand) show(ctx context.Context, stdout io.Writer, report status.Report, problem error) error {
	if c.JSON && problem != nil {
		return json.NewEncoder(stdout).Encode(map[string]string{"error": problem.Error()})
	} else if c.JSON {
		return c.writeJSON(ctx, stdout, report)
	}
	width, height := terminalSize(stdout)
	text := fmt.Sprintln(problem)
	if problem == nil {
		text = report.Text(status.Layout{Width: width, All: c.All})
		for _, times := range c.times(ctx, report) {
			text += times.Text(c.All)
		}
	}
	if c.Watch {
		text = time.Now().Format(time.TimeOnly) + "  " + text + "\n"
	}
	if c.Watch && height > 0 {
		text = overwriteScreen(text, height)
	}
	_, err := io.WriteString(stdout, text)
	return err
}

// terminalSize gives a height of 0 for a file or a pipe.
func terminalSize(stdout io.Writer) (width, height int) {
	if file, ok := stdout.(*os.File); ok {
		if width, height, err := term.GetSize(int(file.Fd())); err == nil && width > 0 {
			return width, height
		}
	}
	return 120, 0
}

// overwriteScreen draws text over what is there, which flickers less than clearing first.
func overwriteScreen(text string, height int) string {
	const home, clearLine, clearBelow = "\x1b[H", "\x1b[K", "\x1b[J"
	const wrapOff, wrapOn = "\x1b[?7l", "\x1b[?7h" // a line that wrapped would push the top off the screen
	lines := strings.Split(strings.TrimRight(text, "\n"), "\n")
	if room := max(height-2, 1); len(lines) > room+1 {
		lines = append(lines[:room], fmt.Sprintf("and %d more lines", len(lines)-room))
	}
	return wrapOff + home + strings.Join(lines, clearLine+"\n") + clearLine + "\n" + clearBelow + wrapOn
}
