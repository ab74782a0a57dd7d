package model

import "errors"

// Caller runs batches for code that reads them afterwards. The engine gets a copy, which it may
// reorder and change. The zero Caller is ready, and keeps its buffer between calls.
type Caller struct{ lent []Step }

// Run is [Engine.Run]. Only the Notes of batch change, and a [StepError] has an index of batch.
func (c *Caller) Run(engine Engine, batch []Step) error {
	c.lent = append(c.lent[:0], batch...)
	defer clear(c.lent)
	for i := range c.lent {
		c.lent[i].number = i + 1
	}
	err := engine.Run(c.lent)
	for i := range c.lent {
		if step := &c.lent[i]; step.Notes != nil && step.number > 0 {
			batch[step.number-1].Notes = step.Notes
		}
	}
	if blamed, ok := errors.AsType[*StepError](err); ok && blamed.Index >= 0 && blamed.Index < len(batch) {
		if index := c.lent[blamed.Index].number - 1; index != blamed.Index {
			return &StepError{Index: index, Err: blamed.Err}
		}
	}
	return err
}
