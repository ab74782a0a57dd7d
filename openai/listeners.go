package openai

import (
	"net/netip"
	"slices"
	"sync"
)

// listeners bounds the connections that follow the pulse, and turns none away.
//
// At the limit a newcomer takes the place of the newest listener of the address that has most. So a crowd
// displaces only itself: neither a proxy at another address, nor one that was there first.
type listeners struct {
	mu           sync.Mutex
	count, limit int
	byHost       map[netip.Addr][]*connection // oldest first
}

func (l *listeners) setLimit(limit int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.limit = limit
}

func (l *listeners) add(c *connection) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byHost == nil {
		l.byHost = map[netip.Addr][]*connection{}
	}
	for l.count >= max(l.limit, 1) {
		most := l.byHost[c.host]
		for _, others := range l.byHost {
			if len(others) > len(most) {
				most = others
			}
		}
		newest := most[len(most)-1]
		l.unlist(newest)
		_ = newest.Conn.Close() // which also ends a write that it does not read
	}
	c.Pin()
	l.byHost[c.host] = append(l.byHost[c.host], c)
	l.count++
}

func (l *listeners) remove(c *connection) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unlist(c)
}

func (l *listeners) unlist(c *connection) {
	all := l.byHost[c.host]
	at := slices.Index(all, c)
	if at < 0 {
		return
	}
	l.byHost[c.host] = slices.Delete(all, at, at+1)
	if len(all) == 1 {
		delete(l.byHost, c.host)
	}
	l.count--
}
