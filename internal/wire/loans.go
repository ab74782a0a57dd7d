package wire

import (
	"encoding/binary"

	"fernhollow.example/baton/endpoint/link"
)

// LendData is [SendDataWithSums] for outputs that stay as they are until the link returns the loan. There may be no sums.
func LendData(s *link.Session, m *Data, sums []uint32, outputs []byte, loan link.Loan) {
	s.Lend(m.headWith(sums), outputs, loan)
}

func (m *Data) headWith(sums []uint32) []byte {
	head := make([]byte, dataBytes, dataBytes+len(sums)*SumBytes)
	m.put((*[dataBytes]byte)(head))
	for _, sum := range sums {
		head = binary.LittleEndian.AppendUint32(head, sum)
	}
	return head
}

// LendCopy is the same for [Coder.SendCopy].
func (c *Coder) LendCopy(s *link.Session, m Copy, payload []byte, loan link.Loan) {
	c.sentCopy = m
	s.Lend(c.encode(&c.sentCopy), payload, loan)
}
