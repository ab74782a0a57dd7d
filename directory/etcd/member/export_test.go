package member

// Crowd takes every place in the lines of nodes, as a crowd that never ends would.
func (m *Member) Crowd() {
	for _, one := range []line{m.gate.handshakes, m.gate.calls} {
		for range cap(one) {
			one <- struct{}{}
		}
	}
}
