// Package gguf serves a GGUF model with llama.cpp. docs/gguf.md is its manual.
//
// Stages compute in their own process, so an engine cannot die or freeze apart from its stage.
// Templates, tokenizers and parsers read clients' text, so a gateway runs them in child processes.
package gguf

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/cpu"

	"fernhollow.example/baton/cli"
	"fernhollow.example/baton/gguf/internal/native"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/external"
)

// arithmetic is part of a model's version. Raise it with any change to the bits that a stage computes or
// exports, as after a new llama.cpp. TestBitsAreThoseOfThisVersion notices most.
const arithmetic = 1

// Flags are the [cli.ModelFlags] of baton-gguf.
type Flags struct {
	Model        string `required:"" placeholder:"FILE|NAME" help:"A GGUF file, or a name on the Hugging Face Hub such as ORG/REPO:Q8_0. The quantization is Q4_K_M unless given."`
	Revision     string `placeholder:"COMMIT" help:"The Hub's branch, tag or commit. Give a commit on several machines, so that all get the same weights."`
	Alias        string `placeholder:"NAME" help:"What clients ask for. It is the Hub's name, or the file's without .gguf, unless given."`
	ChatTemplate string `placeholder:"FILE" type:"existingfile" help:"A Jinja chat template to use in place of the model's own."`
	Stages       int    `default:"2" help:"Depth of the pipeline. More stages need less memory each, and add a hop to each token."`
	Threads      int    `placeholder:"N" help:"Threads for each stage. Unless given, the stages on a machine that are at work share its cores. It changes no answer."`
	Drafts       int    `default:"15" placeholder:"N" help:"The most guessed tokens that go with a stream's next one, 15 unless given. 0 turns speculation off. It changes no answer."`

	// StageOnly leaves out the tokenizer's process, which a stage never needs.
	StageOnly bool `kong:"-"`
}

// Open implements [cli.ModelFlags].
func (f *Flags) Open(ctx context.Context) (cli.Model, error) {
	opened, err := f.open(ctx)
	if err != nil {
		return nil, fmt.Errorf("--model %q: %w", f.Model, err)
	}
	return opened, nil
}

func (f *Flags) open(ctx context.Context) (cli.Model, error) {
	if f.Threads < 0 || f.Threads > maxThreads {
		return nil, fmt.Errorf("--threads is %d, want 1 to %d", f.Threads, maxThreads)
	}
	if f.Drafts < 0 || f.Drafts > model.MaxDrafts {
		return nil, fmt.Errorf("--drafts is %d, want 0 to %d", f.Drafts, model.MaxDrafts)
	}
	name, paths, err := locate(ctx, f.Model, f.Revision)
	if err != nil {
		return nil, err
	}
	source := source{Paths: paths, ChatTemplate: f.ChatTemplate}
	stages, err := source.slice(ctx, cmp.Or(f.Alias, name), f.Stages)
	if err != nil {
		return nil, err
	}
	stages.threads, stages.drafts = f.Threads, f.Drafts
	if f.StageOnly {
		return stageOnly{sliced: stages}, nil
	}
	text, err := startText(ctx, source, f.Stages)
	if err != nil {
		return nil, err
	}
	return whole{text, stages}, nil
}

// source is where a model is read from.
type source struct {
	Paths        []string
	ChatTemplate string
}

// read opens a model that can be served, and returns the text of a chat template that is not its own.
func (s source) read() (opened *native.Model, template []byte, err error) {
	if !cpu.X86.HasAVX2 || !cpu.X86.HasFMA {
		return nil, nil, errors.New("this processor has no AVX2")
	}
	if s.ChatTemplate != "" {
		if template, err = readTemplate(s.ChatTemplate); err != nil {
			return nil, nil, fmt.Errorf("--chat-template: %w", err)
		}
	}
	if opened, err = native.Open(s.Paths, string(template)); err != nil {
		return nil, nil, err
	}
	switch {
	case !slices.Contains(architectures, opened.Architecture):
		err = unproven(opened.Architecture)
	case !opened.HasTokenizer:
		err = errors.New("it has no tokenizer")
	case s.ChatTemplate != "" && opened.ChatError != "":
		err = fmt.Errorf("--chat-template: %s", opened.ChatError)
	default:
		return opened, template, nil
	}
	opened.Close()
	return nil, nil, err
}

func readTemplate(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return cleanTemplate(text)
}

// sliced is a model that is cut into stages. It lives as long as the process.
type sliced struct {
	native  *native.Model
	spec    model.Spec
	cuts    []int // each stage's first layer, and then the number of layers
	threads int
	drafts  int
}

func (s source) slice(ctx context.Context, name string, stages int) (*sliced, error) {
	opened, template, err := s.read()
	if err != nil {
		return nil, err
	}
	m := &sliced{native: opened}
	var weights string
	if m.cuts, err = cut(&opened.Shape, stages); err == nil {
		weights, err = digest(ctx, s.Paths)
	}
	if err != nil {
		opened.Close()
		return nil, err
	}
	m.spec = specOf(&opened.Shape, name, m.cuts)
	m.spec.Settings = fmt.Sprintf("weights=%s arithmetic=%d layers=%s", weights, arithmetic, spell(m.cuts))
	if template != nil {
		m.spec.Settings += fmt.Sprintf(" chat-template=%.8x", sha256.Sum256(template))
	}
	return m, nil
}

func specOf(shape *native.Shape, name string, cuts []int) model.Spec {
	spec := model.Spec{
		Name: name, Stages: len(cuts) - 1, ActivationBytes: shape.ActivationBytes(), MaxPositions: shape.Positions,
		Vocabulary: shape.Vocabulary, EndOfText: shape.EndOfText, StateIgnoresSampling: true, Fields: fieldsOf(shape),
	}
	for stage := range spec.Stages {
		spec.StateBytes = max(spec.StateBytes, shape.StateBytes(cuts[stage], cuts[stage+1]))
	}
	return spec
}

// Spec implements [model.Model].
func (m *sliced) Spec() model.Spec { return m.spec.Clone() }

// stageOnly has no tokenizer, which only [cli.Model] asks for.
type stageOnly struct {
	*sliced
	model.Tokenizer
}

// whole has its text side in child processes.
type whole struct {
	*external.Model
	stages *sliced
}

// Spec implements [model.Model].
func (w whole) Spec() model.Spec { return w.stages.Spec() }

// Load implements [model.Model].
func (w whole) Load(stage int) (model.Engine, error) { return w.stages.Load(stage) }

// Peer gives package modeltest other engines to move states to. Each Load makes a new one.
func (w whole) Peer() (model.Model, func() error, error) {
	return w, func() error { return nil }, nil
}
