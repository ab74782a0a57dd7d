package cli

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/operate/cluster"
)

func TestMain(m *testing.M) {
	// If a line that should fail starts a cluster, its nodes are this binary. They must not run the tests again.
	if cluster.FindLifeline().Cut() != nil {
		panic("a test started a node")
	}
	m.Run()
}

func run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	return runWith(ctx, &Builtin{}, args, stdout, stderr)
}

func runLine(t *testing.T, line string) (code int, stdout, stderr string) {
	t.Helper()
	var out, errs bytes.Buffer
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	code = run(ctx, strings.Fields(line), &out, &errs)
	return code, out.String(), errs.String()
}

func parse(t *testing.T, args ...string) *commands {
	t.Helper()
	return parseWith(t, &Builtin{}, args...)
}

func parseWith(t *testing.T, flags ModelFlags, args ...string) *commands {
	t.Helper()
	parsed := &commands{ctx: t.Context()}
	t.Cleanup(parsed.Gateway.closePort)
	parser, err := newParser(parsed, flags)
	if err == nil {
		_, err = parser.Parse(args)
	}
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestHelpExplainsEveryCommandAndFlag(t *testing.T) {
	_, overview, _ := runLine(t, "")
	parser, err := newParser(&commands{}, &Builtin{})
	if err != nil {
		t.Fatal(err)
	}
	for _, command := range parser.Model.Leaves(true) {
		if command.Help == "" || !strings.Contains(overview, "\n  "+strings.Fields(command.Path())[0]+" ") {
			t.Errorf("the overview does not explain %s", command.Path())
		}
		code, help, stderr := runLine(t, command.Path()+" --help")
		if code != 0 || stderr != "" {
			t.Errorf("%s --help: exit code %d, %q", command.Path(), code, stderr)
		}
		for _, flag := range command.Flags {
			variable := "$BATON_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
			// A node's BATON_ZONE must not choose what is drained.
			typedOnly := slices.Contains([]string{"drain", "cordon", "uncordon", "share", "free-names"}, command.Name) &&
				slices.Contains([]string{"host", "zone", "force", "clear", "yes", "first-start"}, flag.Name) ||
				command.Name == "book" && (flag.Name == "stage" || flag.Name == "version")
			shown := strings.Contains(help, "--"+flag.Name) && strings.Contains(help, variable) != typedOnly
			if flag.Help == "" || !shown && !flag.Hidden {
				t.Errorf("%s --help does not explain --%s and %s", command.Path(), flag.Name, variable)
			}
		}
	}
}

func TestWaysToAskForHelpAndTheVersion(t *testing.T) {
	for line, want := range map[string]string{
		"version": "baton ", "--version": "baton ", "help": "Usage: baton <command>", "help up": "Usage: baton up",
	} {
		if code, stdout, _ := runLine(t, line); code != 0 || !strings.HasPrefix(stdout, want) {
			t.Errorf("baton %s: exit code %d, %q", line, code, stdout)
		}
	}
}

// Struct tags cannot name constants, so the flags repeat them.
func TestFlagsHaveTheLibrarysDefaults(t *testing.T) {
	up := parse(t, "up").Up
	for flag, same := range map[string]bool{
		"permit":          up.Permit == baton.DefaultPermit,
		"queue-time":      up.QueueTime == baton.DefaultQueueTime,
		"max-generations": up.MaxGenerations == baton.DefaultMaxGenerations,
		"memory":          up.Memory == baton.DefaultMemory,
		"drain-timeout":   up.DrainTimeout == baton.DefaultDrainTimeout,
		"lease":           up.Lease == directory.DefaultLease,
	} {
		if !same {
			t.Errorf("the default of --%s differs from the library's", flag)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("file", []byte("not what it should be\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	// This directory never answers. Only status may get as far as to ask it.
	inUse, directory := taken.Addr().String(), " --directory "+taken.Addr().String()

	for _, c := range []struct {
		line  string
		code  int
		cause string
	}{
		{"frobnicate", exitUsage, "frobnicate"},
		{"up --replica 3", exitUsage, "--replicas"},
		{"up --replicas many", exitUsage, "--replicas"},
		{"up --replicas=-1", exitUsage, "replicas is -1"},
		{"up --gateways 0", exitUsage, "gateways is 0"},
		{"up --port 70000", exitUsage, "port is 70000"},
		{"up --stages 0", exitUsage, "stages is 0"},
		{"up --state-bytes 33", exitUsage, "multiple of 32"},
		{"up --step-delay 8", exitUsage, "--step-delay"},
		{"up --model gpt", exitUsage, "tiny"},
		{"up --call-cost=-1ms", exitUsage, "call cost is -1ms"},
		{"up --engine false", exitFailure, "exit status 1"},
		{"up --engine unix:missing", exitFailure, "no such file"},
		{"up --memory lots", exitUsage, "4GiB"},
		{"up --memory 1,5GiB", exitUsage, "4GiB"},
		{"up --standby sometimes", exitUsage, "--standby"},
		{"up --lease 1ms", exitUsage, "--lease is 1ms"},
		{"up --permit 20ms", exitUsage, "--permit is 20ms"},
		{"gateway --directory 127.0.0.1:1 --tls", exitFailure, "--tls needs --key"},
		{"up --key missing", exitFailure, "keygen"},
		{"up --api-keys file", exitFailure, "line 1"},
		{"up --port 0 --dir file", exitFailure, "not a directory"},
		{"stage --stage 1", exitUsage, "--directory"},
		{"stage --stage 4" + directory, exitUsage, "no stage 4"},
		{"stage --stage 1 --name fake/r0/s1" + directory, exitUsage, "together"},
		{"stage --name r0s1" + directory, exitUsage, "fake/r0/s2"},
		{"stage --replace tiny/r0/s1" + directory, exitUsage, "--model"},
		{"stage --stage 1 --listen 9000" + directory, exitUsage, "HOST:PORT"},
		{"stage --stage 1 --listen 0.0.0.0:0" + directory, exitFailure, "key"},
		{"stage --stage 1 --listen " + inUse + directory, exitFailure, "address already in use"},
		{"stage --stage 1 --etcd-ca missing" + directory, exitFailure, "missing"},
		{"gateway --http 127.0.0.1:0 --name door" + directory, exitUsage, "gateway/0"},
		{"gateway --http 0.0.0.0:0" + directory, exitFailure, "--api-keys"},
		{"gateway --http " + inUse + directory, exitFailure, "address already in use"},
		{"proxy http://127.0.0.1:1 --share 3f9a1c0e5b7d2468=0.5", exitUsage, "percentage with its sign"},
		{"proxy http://127.0.0.1:1 --share v2=5%", exitUsage, "baton status"},
		{"proxy http://127.0.0.1:1 --share 3f9a1c0e5b7d2468=101%", exitUsage, "over 100%"},
		{"proxy http://127.0.0.1:1 --share 3f9a1c0e5b7d2468=1%,3F9A1C0E5B7D2468=2%", exitUsage, "twice"},
		{"proxy http://127.0.0.1:1 --metrics 0.0.0.0:0", exitFailure, "--key"},
		{"directory --peers a=127.0.0.1:2380", exitUsage, "--name"},
		{"directory --peers a=127.0.0.1:2380,a=127.0.0.1:2381", exitUsage, "twice"},
		{"directory --peers a=127.0.0.1:2380 --peers a=127.0.0.1:2381", exitUsage, "twice"},
		{"directory --peers 127.0.0.1:2380", exitUsage, "NAME=HOST:PORT"},
		{"directory --listen 0.0.0.0:0 --peer-listen " + inUse, exitFailure, "key"},
		{"status", exitFailure, "no cluster is running"},
		{"status" + directory, exitFailure, "--key"},
		{"move", exitUsage, "<name>"},
		{"scale two", exitUsage, "two"},
		{"bench --streams 2 --rate 1", exitUsage, "together"},
		{"bench --prompt 1,000", exitUsage, "MEDIAN,SIGMA,MAX"},
		{"bench --streams 0", exitFailure, "streams above 0"},
		{"bench --trace file", exitFailure, "line 1: no column TIMESTAMP"},
		{"bench " + inUse, exitFailure, "http://host:port"},
		{"chaos --preset huge", exitUsage, "peak"},
		{"chaos --faults kill,flood", exitFailure, `unknown fault "flood"`},
		{"chaos --faults kill --replicas 1", exitFailure, "2 replicas"},
		{"chaos --duration 5s", exitFailure, "no room for a fault"},
		{"keygen file", exitFailure, "exists"},
	} {
		if code, _, stderr := runLine(t, c.line); code != c.code || !strings.Contains(stderr, c.cause) {
			t.Errorf("baton %s: exit code %d and %q, want %d and %q", c.line, code, stderr, c.code, c.cause)
		}
	}
}

func TestFlagsComeFromTheEnvironment(t *testing.T) {
	t.Setenv("BATON_DIRECTORY", "a:1,b:2")
	t.Setenv("BATON_STAGE", "2")
	t.Setenv("BATON_WORK", "5")
	stage := parse(t, "stage", "--work=7").Stage
	if len(stage.Directory) != 2 || *stage.Stage != 2 || stage.spec.Settings != "work=7" {
		t.Errorf("got %+v", stage)
	}
}

func TestPeersMayHaveSpaces(t *testing.T) {
	t.Setenv("BATON_PEERS", "directory/0=a:1, directory/1 = b:2")
	if peers := parse(t, "directory", "--name=directory/1").Directory.peers; peers["directory/1"] != "b:2" {
		t.Errorf("got %q", peers)
	}
}

func TestUpPassesItsFlagsOn(t *testing.T) {
	key := filepath.Join(t.TempDir(), "a key")
	if code := run(t.Context(), []string{"keygen", key}, t.Output(), t.Output()); code != 0 {
		t.Fatal("keygen failed")
	}
	up := parse(t, "up", "--work=0", "--step-delay=0s", "--call-cost=3ms", "--memory=300MB", "--standby=never", "--permit=1s", "--lease=5s",
		"--transport=unix", "--tls", "--key", key, "--audit=records", "--log-level=warn").Up
	config, err := up.config()
	if err != nil {
		t.Fatal(err)
	}
	stage := parse(t, append([]string{"stage", "--stage=0", "--directory=a:1"}, config.StageFlags...)...).Stage
	gateway := parse(t, append([]string{"gateway", "--http=127.0.0.1:0", "--directory=a:1"}, config.GatewayFlags...)...).Gateway
	member := parse(t, append([]string{"directory"}, config.DirectoryFlags...)...).Directory
	for _, pair := range [][2]any{
		{up.stageFlags, stage.stageFlags}, {up.gatewayFlags, gateway.gatewayFlags},
		{up.Flags, stage.Flags}, {up.Flags, gateway.Flags},
		{up.holderFlags, stage.holderFlags}, {up.holderFlags, gateway.holderFlags},
		{up.commonFlags, stage.commonFlags}, {up.commonFlags, gateway.commonFlags}, {up.commonFlags, member.commonFlags},
	} {
		if !reflect.DeepEqual(pair[0], pair[1]) {
			t.Errorf("up has %+v, and its node gets %+v", pair[0], pair[1])
		}
	}
}
