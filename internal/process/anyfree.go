package process

import (
	"context"
	"errors"
	"strings"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
)

// claimAnyFree takes the lowest name, from a number on, that is neither held nor due to a process that came earlier.
func (p *Process) claimAnyFree(ctx context.Context, from int, nameOf func(number int) string) error {
	refused := map[string]bool{} // a name can be kept for another process without being held
	return usherOf(p.Config.Directory).InLine(ctx, nameOf(from), familyOf(nameOf), func(ctx context.Context, held []string, ahead int) error {
		taken := map[string]bool{}
		for _, name := range held {
			taken[roster.PublicName(name)] = true
		}
		for number := from; ; number++ {
			name := nameOf(number)
			if taken[name] || refused[name] {
				continue
			}
			if ahead--; ahead < 0 {
				refused[name] = true
				p.Node.Describe(p.Info.Encode())
				return p.Node.TryClaim(ctx, name)
			}
		}
	})
}

// familyOf returns what all of the names begin with.
func familyOf(nameOf func(number int) string) string {
	prefix, other := nameOf(0), nameOf(1)
	for !strings.HasPrefix(other, prefix) {
		prefix = prefix[:len(prefix)-1]
	}
	return prefix
}

func usherOf(d directory.Directory) directory.Usher {
	switch d := d.(type) {
	case weighedDirectory:
		return usherOf(d.Directory)
	case directory.Usher:
		return d
	}
	return noLine{d}
}

// noLine has every process think that it is the first.
type noLine struct{ directory.Directory }

func (d noLine) InLine(ctx context.Context, _, prefix string, claim func(context.Context, []string, int) error) error {
	for {
		entries, _ := d.List(ctx, prefix) // only a short cut: claiming decides
		var held []string
		for _, entry := range entries {
			held = append(held, entry.Name)
		}
		if err := claim(ctx, held, 0); !errors.Is(err, directory.ErrHeld) {
			return err
		}
	}
}
