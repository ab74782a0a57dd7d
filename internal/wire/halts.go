package wire

// Flushed tells a holder that is [Report.Halting] that all the outputs of a binding, which has handed back,
// have passed every later stage.
type Flushed struct{ Ref }

func (*Flushed) kind() uint8 { return kindFlushed }
