package modeltest

import "fernhollow.example/baton/internal/stage/warmup"

// checkDrafts makes the check that a stage does when it starts.
func (c checker) checkDrafts(stage int) error {
	s, err := c.load(stage, nil)
	if err != nil {
		return err
	}
	return warmup.CheckDrafts(s.engine, c.spec, stage)
}
