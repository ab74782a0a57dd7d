// Package cli is the whole baton program, for any model:
//
//	func main() { cli.Main(&myFlags{}) }
//
// It only wires flags to the other packages, with one file for each command.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"

	"fernhollow.example/baton/model"
)

// commands lists every command. Each has a Run method, which may ask for a context.Context that
// ends at SIGINT or SIGTERM, and for an io.Writer that is the standard output.
type commands struct {
	Up    upCommand    `cmd:"" group:"local" help:"Run a whole cluster on this machine, each node as its own process."`
	Start startCommand `cmd:"" group:"local" help:"Start a process for a name that is gone or leaving."`
	Move  moveCommand  `cmd:"" group:"local" help:"Hand a stage's name and generations to a new process."`
	Scale scaleCommand `cmd:"" group:"local" help:"Add or drain replicas."`
	Chaos chaosCommand `cmd:"" group:"local" help:"Run a cluster of its own through load and faults, and check the promises."`

	Status    statusCommand    `cmd:"" group:"any" help:"Show the cluster as it is now."`
	Drain     drainCommand     `cmd:"" group:"any" help:"End a process, or those of a host or a zone, once their generations have moved or finished."`
	Spare     spareCommand     `cmd:"" group:"any" help:"Name the stage's process that is cheapest to remove."`
	Cordon    cordonCommand    `cmd:"" group:"any" help:"Move all work off a host or a zone, and send it no more."`
	Uncordon  uncordonCommand  `cmd:"" group:"any" help:"Let a cordoned host or zone have work again."`
	FreeNames freeNamesCommand `cmd:"" group:"any" help:"List or free the names that are kept for processes which may only be cut off."`
	Share     shareCommand     `cmd:"" group:"any" help:"Set the part of a model's conversations that proxies give to one of its versions."`
	Book      bookCommand      `cmd:"" group:"any" help:"Show or clear the books of answers, against which stages check their engines."`
	Trace     traceCommand     `cmd:"" group:"any" help:"Tell where a request ran and why it moved, for a day after it ended."`
	Usage     usageCommand     `cmd:"" group:"any" help:"Sum the usage records of gateways by API key and day."`
	Token     tokenCommand     `cmd:"" group:"any" help:"Print the operator's token, which opens the live page, profiles and metrics."`
	Bench     benchCommand     `cmd:"" group:"any" help:"Send load, check every token and measure the waits."`
	Audit     auditCommand     `cmd:"" group:"any" help:"Check the records of a run against the promises."`

	Directory directoryCommand `cmd:"" group:"machines" help:"Run a member of the directory, which grants names, leases and epochs."`
	Member    memberCommand    `cmd:"" group:"machines" help:"Move or reset a member of the directory that stays out. Run it on that member's machine."`
	Gateway   gatewayCommand   `cmd:"" group:"machines" help:"Run a gateway, which serves the OpenAI API. SIGTERM drains it."`
	Proxy     proxyCommand     `cmd:"" group:"machines" help:"Run beside an application, so that its requests survive the loss of a gateway."`
	Stage     stageCommand     `cmd:"" group:"machines" help:"Run a stage of the model. SIGTERM drains it."`
	Keygen    keygenCommand    `cmd:"" group:"machines" help:"Make a cluster's key."`

	Modeltest modeltestCommand `cmd:"" help:"Check that a model, such as an --engine, has what failover relies on."`
	Version   versionCommand   `cmd:"" help:"Print the version."`

	ctx context.Context // bounds the opening of the model, since kong gives Validate none
}

const (
	exitFailure = 1
	exitUsage   = 2
)

// Main carries out the process's command line with the model that flags describe, and exits.
// `up` and `chaos` start their nodes by running this same executable.
func Main(flags ModelFlags) {
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second Ctrl-C ends a drain. A second SIGTERM does not: both an operator and a supervisor may send one.
	context.AfterFunc(ctx, func() { signal.Reset(os.Interrupt) })
	if len(os.Args) > 1 && slices.Contains(servingCommands, os.Args[1]) {
		surviveHangups() // before the flags are parsed, since that may start an engine
	}
	stdout, stopSpooling := os.Stdout, func() {}
	if len(os.Args) > 1 && (os.Args[1] == "stage" || os.Args[1] == "gateway") {
		stopSpooling = spoolPrints()
	}
	code := runWith(ctx, flags, os.Args[1:], stdout, standardError)
	stopSpooling()
	standardError.Flush()
	os.Exit(code)
}

func newParser(into *commands, flags ModelFlags, options ...kong.Option) (*kong.Kong, error) {
	for _, user := range into.modelUsers() {
		user.Flags = flags
	}
	return kong.New(into, append(options,
		kong.Name("baton"),
		kong.Description(conventionsHelp),
		kong.DefaultEnvars("BATON"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true, WrapUpperBound: 120}),
		helpGroups,
		faultKinds,
	)...)
}

// runWith carries out one command line and returns its exit code.
func runWith(ctx context.Context, flags ModelFlags, args []string, stdout, stderr io.Writer) int {
	// kong goes on parsing after it has printed help, and that must open no model.
	opening, skipOpening := context.WithCancel(ctx)
	defer skipOpening()
	helped := false
	parsed := &commands{ctx: opening}
	parser, err := newParser(parsed, flags,
		kong.Writers(stdout, stderr),
		kong.Exit(func(int) {
			helped = true
			skipOpening()
		}),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.BindTo(stdout, (*io.Writer)(nil)),
	)
	if err != nil {
		fmt.Fprintf(stderr, "baton: the model's flags do not fit beside baton's: %v\n", err)
		return exitFailure
	}
	for _, user := range parsed.modelUsers() {
		defer user.closeModel()
	}
	defer func() { parsed.Stage.port.close() }()
	defer parsed.Gateway.closePort()
	command, err := parser.Parse(expandAliases(args))
	switch {
	case helped, errors.Is(err, errStoppedEarly):
		return 0
	case errors.Is(err, model.ErrEngineLost), errors.Is(err, context.Canceled):
		fmt.Fprintf(stderr, "baton: %v\n", err)
		return exitFailure
	case err != nil:
		fmt.Fprintf(stderr, "baton: %v\nRun \"baton --help\" or \"baton COMMAND --help\" for usage.\n", err)
		return exitUsage
	}
	if err := command.Run(); err != nil {
		fmt.Fprintf(stderr, "baton: %v\n", err)
		return exitFailure
	}
	return 0
}

// expandAliases takes the other usual ways to ask for help or the version.
func expandAliases(args []string) []string {
	switch {
	case len(args) == 0:
		return []string{"--help"}
	case args[0] == "help":
		return slices.Concat(args[1:], []string{"--help"})
	case args[0] == "--version":
		return []string{"version"}
	}
	return args
}
