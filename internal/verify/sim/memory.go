package sim

// skipAdmission lets in more than fits, as the resumes of a lost gateway's streams can.
func (w *world) skipAdmission() {
	for _, c := range w.clients {
		c.request.Resumed = true
	}
}
