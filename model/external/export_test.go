package external

// Waiting counts the calls in line for the tokenizer.
func (m *Model) Waiting() (calls int) {
	l := &m.main.line
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, queues := range l.queues {
		for _, q := range queues {
			calls += len(q.waiters)
		}
	}
	return calls
}
