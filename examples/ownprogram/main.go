// Ownprogram is the whole baton program around a model of one's own, for which tiny stands in.
package main

import (
	"context"

	"fernhollow.example/baton/cli"
	"fernhollow.example/baton/model/tiny"
)

type flags struct {
	Depth int `default:"2" help:"Stages to cut the model into."`
}

func (f *flags) Open(context.Context) (cli.Model, error) { return tiny.New(f.Depth) }

func main() { cli.Main(&flags{}) }
