package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"

	"github.com/alecthomas/kong"

	"fernhollow.example/baton/model"
)

// Model is a model that can be served over HTTP. If it is an [io.Closer], it is closed when the
// command has no more use for it.
type Model interface {
	model.Model
	model.Tokenizer
}

// ModelFlags is a pointer to a struct whose exported fields are a model's flags, with the tags of
// [github.com/alecthomas/kong]. Every command that needs the model takes them, also as BATON_
// variables, and `up` passes them on to its nodes. A field of a type of your own needs MarshalText
// as well as UnmarshalText.
type ModelFlags interface {
	// Open returns the model that the flags describe. Gateways call it too, so it should leave the
	// weights to [model.Model.Load].
	Open(ctx context.Context) (Model, error)
}

// modelFlags is embedded in every command that needs the model.
type modelFlags struct {
	Flags ModelFlags `embed:""`

	openedModel `kong:"-"`
}

// openedModel is set before the command is validated.
type openedModel struct {
	Model  string // the model's name
	Stages int
	spec   model.Spec
	opened Model
}

// modelUser is a command that embeds modelFlags.
type modelUser interface{ chosenModel() *modelFlags }

func (f *modelFlags) chosenModel() *modelFlags { return f }

// modelUsers returns the model's part of each command that has one.
func (c *commands) modelUsers() []*modelFlags {
	var all []*modelFlags
	for field, value := range reflect.ValueOf(c).Elem().Fields() {
		if !field.IsExported() {
			continue
		}
		if user, ok := reflect.TypeAssert[modelUser](value.Addr()); ok {
			all = append(all, user.chosenModel())
		}
	}
	return all
}

// errStoppedEarly is no failure: a signal is how a command that serves is meant to end.
var errStoppedEarly = errors.New("stopped while the model was being opened")

// Validate opens the model. kong calls it before the chosen command's own Validate.
func (c *commands) Validate(parsed *kong.Context) error {
	command := parsed.Selected()
	if command == nil {
		return nil
	}
	if err := checkVariables(parsed, os.Environ()); err != nil {
		return err
	}
	user, ok := reflect.TypeAssert[modelUser](command.Target.Addr())
	if !ok {
		return nil
	}
	for _, flag := range command.Flags {
		if flag.Required && !flag.Set { // kong would say so only later
			return fmt.Errorf("%s: --%s is missing", command.Name, flag.Name)
		}
	}
	if user == &c.Stage && c.ctx.Err() == nil {
		c.Stage.openPort()
	}
	if user == &c.Gateway && c.ctx.Err() == nil {
		c.Gateway.openPort()
	}
	err := user.chosenModel().openModel(c.ctx)
	serves := user == &c.Up || user == &c.Stage || user == &c.Gateway
	switch {
	case serves && c.ctx.Err() != nil:
		return errStoppedEarly
	case err != nil:
		return fmt.Errorf("%s: %w", command.Name, err)
	}
	if user == &c.Up {
		c.Up.closeModel() // it needs only the spec, and an engine's process is not small
	}
	return nil
}

func (f *modelFlags) openModel(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	opened, err := f.Flags.Open(ctx)
	if err != nil {
		return err
	}
	f.opened, f.spec = opened, opened.Spec()
	f.Model, f.Stages = f.spec.Name, f.spec.Stages
	return f.check()
}

func (f *modelFlags) check() error { return f.spec.Validate() }

func (f *modelFlags) load() (Model, error) { return f.opened, f.check() }

func (f *modelFlags) closeModel() {
	if closer, ok := f.opened.(io.Closer); ok {
		closer.Close()
	}
	f.opened = nil
}
