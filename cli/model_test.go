package cli

import (
	"context"
	"errors"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/model/tiny"
)

// ownFlags has a flag of each shape.
type ownFlags struct {
	Weights string `required:""`
	Depth   int    `default:"2"`
	Fused   bool   `default:"true" negatable:""`
	Scale   *float64
	Warmup  time.Duration
	Devices []int
	Stops   []string
	Rules   []string `sep:"none"`
	Options map[string]string
	Cache   netip.Addr

	opens, closes *int
}

type closingModel struct {
	*tiny.Model
	closes *int
}

func (m closingModel) Close() error {
	*m.closes++
	return nil
}

func newOwnFlags() *ownFlags { return &ownFlags{opens: new(int), closes: new(int)} }

func (f *ownFlags) Open(context.Context) (Model, error) {
	*f.opens++
	m, err := tiny.New(f.Depth)
	return closingModel{m, f.closes}, err
}

func TestUpPassesOnAModelsOwnFlags(t *testing.T) {
	t.Setenv("BATON_DEPTH", "3")
	given := newOwnFlags()
	up := parseWith(t, given, "up", "--weights", "my weights, v2.bin", "--no-fused", "--scale=0", "--warmup=90s",
		"--devices=2,0", `--stops=a\,b,c`, "--rules=x,y", "--rules=z", "--options=k=v=w;l=m", "--cache=::1").Up
	config, err := up.config()
	if err != nil {
		t.Fatal(err)
	}
	if config.Model != "tiny" || config.Stages != 3 {
		t.Errorf("the cluster has the model %q and %d stages, want tiny and 3", config.Model, config.Stages)
	}
	t.Setenv("BATON_DEPTH", "1")
	received := newOwnFlags()
	parseWith(t, received, append([]string{"stage", "--name=tiny/r0/s2", "--directory=a:1"}, config.StageFlags...)...)
	want := ownFlags{
		Weights: "my weights, v2.bin", Depth: 3, Scale: new(0.0), Warmup: 90 * time.Second, Devices: []int{2, 0},
		Stops: []string{"a,b", "c"}, Rules: []string{"x,y", "z"}, Options: map[string]string{"k": "v=w", "l": "m"},
		Cache: netip.IPv6Loopback(), opens: received.opens, closes: received.closes,
	}
	if !reflect.DeepEqual(*received, want) {
		t.Errorf("a stage gets %+v from %q, want %+v", *received, config.StageFlags, want)
	}
}

func TestAModelIsOpenedOnlyWhenNeededAndThenClosed(t *testing.T) {
	for _, c := range []struct {
		line        string
		code, opens int
		says        string
	}{
		{"modeltest --weights w", 0, 1, `"tiny" passes, as an exact model of 2 stages`},
		{"up --weights w --gateways 0", exitUsage, 1, "gateways is 0"},
		{"up --weights w --help", 0, 0, "$BATON_WEIGHTS"},
		{"up", exitUsage, 0, "--weights is missing"},
		{"up --weights w --work 5", exitUsage, 0, "unknown flag --work"},
		{"version", 0, 0, "baton"},
	} {
		var output strings.Builder
		flags := newOwnFlags()
		code := runWith(t.Context(), flags, strings.Fields(c.line), &output, &output)
		if code != c.code || !strings.Contains(output.String(), c.says) {
			t.Errorf("%s: exit code %d and %q, want %d and %q", c.line, code, &output, c.code, c.says)
		}
		if *flags.opens != c.opens || *flags.closes != c.opens {
			t.Errorf("%s: the model was opened %d times and closed %d, want %d", c.line, *flags.opens, *flags.closes, c.opens)
		}
	}
}

func TestASignalWhileAnEngineStartsIsNoFailureOfANode(t *testing.T) {
	for command, want := range map[string]int{"stage": 0, "modeltest": exitFailure} {
		ctx, signal := context.WithCancel(t.Context())
		time.AfterFunc(20*time.Millisecond, signal)
		if code := run(ctx, []string{command, "--engine=sleep 600"}, t.Output(), t.Output()); code != want {
			t.Errorf("%s: exit code %d, want %d", command, code, want)
		}
	}
}

type clashingFlags struct{ Memory int }

func (*clashingFlags) Open(context.Context) (Model, error) { return nil, errors.ErrUnsupported }

func TestAModelsFlagThatBatonHasIsNamed(t *testing.T) {
	var output strings.Builder
	code := runWith(t.Context(), &clashingFlags{}, []string{"version"}, &output, &output)
	if code != exitFailure || !strings.Contains(output.String(), "duplicate flag --memory") {
		t.Errorf("exit code %d and %q", code, &output)
	}
}
