package health

// NoteDrain takes the holder's word on whether it drains. A drain is never called off.
func (h *Holder) NoteDrain(draining bool) {
	if draining {
		h.Leaving, h.draining = true, true
	}
}

// Cordon takes the operator's word on whether the holder may have work.
func (h *Holder) Cordon(cordoned bool) { h.Leaving = h.draining || cordoned }
