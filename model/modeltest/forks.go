package modeltest

import "fernhollow.example/baton/internal/stage/warmup"

// checkForks makes the check that a stage does when it starts.
func (c checker) checkForks(stage int) error {
	s, err := c.load(stage, nil)
	if err != nil {
		return err
	}
	return warmup.CheckForks(s.engine, c.spec, stage)
}
