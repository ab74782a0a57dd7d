package model

import "slices"

// Clone returns a spec that shares no memory with s.
func (s Spec) Clone() Spec {
	s.EndOfText, s.Fields, s.StateFields = slices.Clone(s.EndOfText), slices.Clone(s.Fields), slices.Clone(s.StateFields)
	return s
}
