package holder

// SetMemory changes Config.Memory. What is already held stays, even if it no longer fits.
func (h *Holder) SetMemory(bytes int64) { h.config.Memory = bytes }

// Memory returns Config.Memory as it is now.
func (h *Holder) Memory() int64 { return h.config.Memory }
