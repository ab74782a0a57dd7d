// Baton runs a pipelined model as stage processes that can join, leave, die or move while the
// generations that run through them go on. This package only wires flags to the other packages,
// with one file for each command.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands lists every command. Each has a Run method, which may ask for a context.Context that
// ends at SIGINT or SIGTERM, and for an io.Writer that is the standard output.
type commands struct {
	Audit   auditCommand   `cmd:"" help:"Check the records of a run against the promises."`
	Version versionCommand `cmd:"" help:"Print the version."`
}

const (
	exitFailure = 1
	exitUsage   = 2
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	code := run(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(code)
}

// run carries out one command line and returns its exit code.
func run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	helped := false
	parser := kong.Must(&commands{},
		kong.Name("baton"),
		kong.Description("Serve a model as a pipeline of processes that can join, leave, die or move in mid-generation."),
		kong.DefaultEnvars("BATON"),
		kong.Writers(stdout, stderr),
		kong.Exit(func(int) { helped = true }),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true, WrapUpperBound: 120}),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.BindTo(stdout, (*io.Writer)(nil)),
	)
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := parser.Parse(args)
	if helped {
		return 0
	}
	if err != nil {
		fmt.Fprintf(stderr, "baton: %v\nRun \"baton --help\" or \"baton COMMAND --help\" for usage.\n", err)
		return exitUsage
	}
	if err := command.Run(); err != nil {
		fmt.Fprintf(stderr, "baton: %v\n", err)
		return exitFailure
	}
	return 0
}
