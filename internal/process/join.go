package process

import "context"

// Join returns once enter has, or the process serves as a guest. enter then goes on, and its failure stops the process.
func (p *Process) Join(ctx context.Context, enter func(context.Context) error) error {
	entering, cancel := context.WithCancel(context.WithoutCancel(ctx))
	entered := make(chan error, 1)
	go func() {
		defer cancel()
		defer context.AfterFunc(p.Node.Context(), cancel)()
		entered <- enter(entering)
	}()
	select {
	case err := <-entered:
		return err
	case <-ctx.Done():
		if cancel(); <-entered == nil {
			return nil
		}
		return ctx.Err()
	case <-p.visiting.Done():
	}
	go func() {
		if err := <-entered; err != nil {
			p.Node.Stop(err)
		}
	}()
	return nil
}
