package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"text/tabwriter"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/operate/usage"
	"fernhollow.example/baton/openai"
)

type usageCommand struct {
	Paths []string `arg:"" name:"path" help:"The --usage folders of all gateways, or files from them, which may be gzipped. Give all at once, since a request that was resumed has lines in several."`
	JSON  bool     `help:"Print JSON, for programs."`
}

func (c *usageCommand) Run(ctx context.Context, stdout io.Writer) error {
	report, err := usage.Sum(ctx, c.Paths)
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(stdout).Encode(report)
	}
	table := tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "DAY (UTC)\tKEY\tTIER\tREQUESTS\tCOMPLETED\tPROMPT\tCACHED\tOUTPUT")
	for _, row := range report.Rows {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\t%d\t%d\n",
			row.Day, printable(row.Key), printable(row.Tier), row.Requests, row.Completed, row.PromptTokens, row.CachedTokens, row.OutputTokens)
	}
	note := func(count uint64, what string) {
		if count > 0 {
			fmt.Fprintf(table, "%s: %d\n", what, count)
		}
	}
	note(report.Unended, "Requests that still run or that a crash cut, counted as far as they were saved")
	note(report.Unanswered, "Requests that gave no token, not counted")
	note(report.Torn, "Torn lines, not counted")
	note(report.Dropped, "Lines that gateways dropped while their disk failed, not counted")
	for _, path := range report.Skipped {
		fmt.Fprintf(table, "Not read, since it is hidden or its name lacks .jsonl: %s\n", printable(path))
	}
	return table.Flush()
}

// printable quotes a name that would disturb a table or a terminal.
func printable(name string) string {
	if strings.ContainsFunc(name, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(name)
	}
	return name
}

// openUsage starts a gateway's usage records, if it keeps any. The caller calls stop once the last reply has ended.
func (c *gatewayCommand) openUsage(config *baton.GatewayConfig, watched *gatewayObserver) (_ openai.Meter, stop func(), err error) {
	if c.Usage == "" {
		return nil, func() {}, nil
	}
	if watched.usage, err = usage.Open(c.Usage, config.Logger); err != nil {
		return nil, nil, fmt.Errorf("%w (choose another folder with --usage)", err)
	}
	// Only a cluster's key makes sure that all gateways sign alike.
	config.SignedResumesOnly = c.Key != ""
	return watched.usage.Meter, func() { watched.usage.CloseWithSpare(filepath.Join(watched.dir, "usage-spares")) }, nil
}
