package gguf

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernhollow.example/baton/gguf/internal/native"
	"fernhollow.example/baton/gguf/internal/testmodel"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/modeltest"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == TextCommand {
		_ = ServeText(os.Args[2:]) // the gateway's side reports its end
		return
	}
	cache, err := os.MkdirTemp("", "cache")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(cache)
	os.Setenv("XDG_CACHE_HOME", cache)
	os.Setenv("HF_HUB_OFFLINE", "1")
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, flags Flags) whole {
	t.Helper()
	opened, err := flags.Open(t.Context())
	must(t, err)
	t.Cleanup(func() { opened.(whole).Close() })
	return opened.(whole)
}

func chatModel(t *testing.T) string {
	return testmodel.Write(t, testmodel.Config{Template: testmodel.Template})
}

func TestConformance(t *testing.T) {
	t.Parallel()
	modeltest.Run(t, open(t, Flags{Model: chatModel(t), Stages: 3, Threads: 1, Drafts: 7}))
}

// Stages of one version share state, so a build that computes other bits must be another version.
func TestBitsAreThoseOfThisVersion(t *testing.T) {
	t.Parallel()
	hash := sha256.New()
	for _, weights := range testmodel.Types {
		m := open(t, Flags{Model: testmodel.Write(t, testmodel.Config{Type: weights, Layers: 2}), Stages: 1, Threads: 1})
		engine, err := m.Load(0)
		must(t, err)
		step := model.Step{State: engine.NewState(model.Sampling{Temperature: 1, Seed: 5, Fields: `{"logprobs":true}`}), Count: 40, PromptLength: 1}
		step.In, step.Out = make([]byte, 4*step.Count), make([]byte, 4*step.Count)
		for i := range step.Count {
			step.In[4*i] = byte(7 * i)
		}
		batch, state := []model.Step{step}, make([]byte, step.Count*m.Spec().StateBytes)
		must(t, engine.Run(batch))
		step.State.Export(state, 0, step.Count)
		fmt.Fprintf(hash, "%v %v %v", step.Out, batch[0].Notes, state)
	}
	if got, want := fmt.Sprintf("%d %.8x", arithmetic, hash.Sum(nil)), "1 55847d59398ec06a"; got != want {
		t.Errorf("arithmetic and the digest are %q, want %q. If the bits are meant to change, raise arithmetic", got, want)
	}
}

func TestVersionFollowsTheWeightsAndNotTheMachine(t *testing.T) {
	t.Parallel()
	path := chatModel(t)
	settings := func(flags Flags) string {
		flags.Stages = 2
		return open(t, flags).Spec().Settings
	}
	first := settings(Flags{Model: path, Threads: 1})
	if other := settings(Flags{Model: chatModel(t), Threads: 3}); other != first {
		t.Errorf("a copy with other threads has %q, want %q", other, first)
	}
	template := filepath.Join(t.TempDir(), "chat.jinja")
	must(t, os.WriteFile(template, []byte(testmodel.Template+"\n"), 0o600))
	own := settings(Flags{Model: path, ChatTemplate: template})
	must(t, os.WriteFile(template, []byte("\ufeff"+strings.ReplaceAll(testmodel.Template+"\n", "\n", "\r\n")), 0o600))
	if windows := settings(Flags{Model: path, ChatTemplate: template}); own == first || windows != own {
		t.Errorf("with no template it has %q, with one %q, and with that saved on Windows %q", first, own, windows)
	}

	other, err := os.ReadFile(testmodel.Write(t, testmodel.Config{Template: testmodel.Template, Seed: 1}))
	must(t, err)
	must(t, os.WriteFile(path, other, 0o600))
	if settings(Flags{Model: path}) == first {
		t.Errorf("other weights in the same file still have %q", first)
	}
}

func TestWhatCannotBeServedIsRefusedByName(t *testing.T) {
	t.Parallel()
	file := func(name, text string) string {
		path := filepath.Join(t.TempDir(), name)
		must(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	for want, flags := range map[string]Flags{
		`architecture is "refact"`:             {Model: testmodel.Write(t, testmodel.Config{Architecture: "refact"}), Stages: 2},
		"unknown model architecture: 'future'": {Model: testmodel.Write(t, testmodel.Config{Architecture: "future"}), Stages: 2},
		"the model's 4 layers":                 {Model: chatModel(t), Stages: 5},
		"no such file":                         {Model: "models/missing.gguf"},
		"HF_HUB_OFFLINE":                       {Model: "org/repo:Q8_0"},
		"folder of safetensors":                {Model: t.TempDir()},
		"not a GGUF file":                      {Model: file("page.gguf", "<html>")},
		"Git LFS pointer":                      {Model: file("pointer.gguf", "version https://example.com/spec/v1\n")},
		"00002-of-00002":                       {Model: file("big-00001-of-00002.gguf", "GGUF")},
		"--revision":                           {Model: chatModel(t), Revision: "main"},
		"--chat-template":                      {Model: chatModel(t), Stages: 2, ChatTemplate: file("chat.jinja", "{% for")},
		"--threads":                            {Model: chatModel(t), Threads: -1},
	} {
		if _, err := flags.Open(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the error is %v, want one with %q", err, want)
		}
	}
}

func TestLastStageGivesUpLayersForTheHead(t *testing.T) {
	for _, c := range []struct {
		layers, stages int
		head           int64
		want           string
	}{{30, 1, 800, "30"}, {30, 2, 0, "15+15"}, {30, 2, 800, "19+11"}, {32, 4, 400, "9+9+9+5"}, {12, 4, 9000, "4+3+4+1"}, {4, 4, 50, "1+1+1+1"}} {
		cuts, err := cut(&native.Shape{Layers: slices.Repeat([]native.Layer{{Cost: 100}}, c.layers), HeadCost: c.head}, c.stages)
		if must(t, err); spell(cuts) != c.want {
			t.Errorf("%+v is cut into %s", c, spell(cuts))
		}
	}
}

func TestManualListsTheArchitectures(t *testing.T) {
	manual, err := os.ReadFile("../docs/gguf.md")
	must(t, err)
	for _, name := range architectures {
		if !strings.Contains(string(manual), "`"+name+"`") {
			t.Errorf("docs/gguf.md lacks %s", name)
		}
	}
}
