package call

import (
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/base/fifo"
)

// This file keeps a reply in the ledger until its caller has it, or has gone. A move fences the replies
// that are on their way, so the debts go to the next holder.

// caller is one claim of a client's name.
type caller struct {
	Name  string
	Epoch directory.Epoch
}

// debt is the replies that a link's caller may lack: up to maxRunning that wait to be sent, and the
// link's 4 MiB.
type debt struct {
	to      caller
	replies map[uint64]*entry // by the request's number

	received func() uint64      // nil if the link was an earlier holder's
	sent     fifo.Queue[uint64] // the numbers of the replies on their way
	paid     uint64             // how many have left sent
}

// handedDebt is a debt as it goes to the next holder.
type handedDebt struct {
	Link uint64
	To   caller
	IDs  []string
}

func (d *debt) add(number uint64, e *entry) {
	d.replies[number] = e
	e.owed++
}

// noteSent must be called in the order in which a link's replies are sent.
func (l *ledger) noteSent(link, number uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if d := l.debts[link]; d != nil {
		l.payReceived(d)
		d.sent.Push(number)
	}
}

func (l *ledger) payReceived(d *debt) {
	if d.sent.Len() == 0 {
		return
	}
	for received := d.received(); d.paid < received && d.sent.Len() > 0; d.paid++ {
		l.pay(d, d.sent.Pop())
	}
}

func (l *ledger) pay(d *debt, number uint64) {
	if e := d.replies[number]; e != nil {
		delete(d.replies, number)
		e.owed--
		l.forgetIfSpent(e)
	}
}

func (l *ledger) dropDebt(link uint64) {
	if d := l.debts[link]; d != nil {
		for number := range d.replies {
			l.pay(d, number)
		}
		delete(l.debts, link)
	}
}

func (l *ledger) handDebts() (handed []handedDebt) {
	for link, d := range l.debts {
		l.payReceived(d)
		var ids []string
		for _, e := range d.replies {
			ids = append(ids, e.ID)
		}
		if len(ids) > 0 {
			handed = append(handed, handedDebt{link, d.to, ids})
		}
	}
	return handed
}

func (l *ledger) inherit(handed handedDebt) {
	d := &debt{to: handed.To, replies: map[uint64]*entry{}}
	for i, id := range handed.IDs {
		d.add(uint64(i), l.calls[id])
	}
	l.debts[handed.Link] = d
}

// inherited returns the links to earlier holders on which replies are still owed, by caller.
func (l *ledger) inherited() map[caller][]uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	links := map[caller][]uint64{}
	for link, d := range l.debts {
		if d.received == nil {
			links[d.to] = append(links[d.to], link)
		}
	}
	return links
}

// settle ends an inherited debt.
func (l *ledger) settle(link uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if d := l.debts[link]; d != nil && d.received == nil {
		l.dropDebt(link)
	}
}
