package usage

import (
	"encoding/binary"
	"fmt"
	"os"
	"sync"
	"unique"
)

// This file gathers the lines of each request, which may be in any files and in any order. A month has too many
// for memory. So lines are dealt to shards by their id, full shards go to a temporary file, and one shard is summed at a time.

// shardBytes is what a shard keeps in memory, so a sum of up to 600,000 lines needs no temporary file.
const shardBytes = 128 << 10

// ledger has every line that has been read. Its zero value is empty, and add is safe for concurrent use.
type ledger struct {
	shards [256]shard

	mu      sync.Mutex
	payers  []unique.Handle[payer]
	numbers sync.Map // of payers, by handle
	file    *os.File // nil until a shard is full
	size    int64
	err     error
}

type shard struct {
	mu      sync.Mutex
	entries []byte
	spilt   []extent
}

type extent struct {
	at    int64
	bytes int
}

// entry is the stored form of one line: its id, and then the words of a [request].
type entry struct {
	id    requestID
	words [10]uint32
}

const entryBytes = len(requestID{}) + 4*len(entry{}.words)

func (l *ledger) add(id requestID, next *line) {
	r, computed, failed := requestOf(next), part{}, uint32(0)
	if r.computed != nil {
		computed = r.computed[0]
	}
	if r.failed {
		failed = 1
	}
	e := entry{id, [...]uint32{l.numberOf(r.payer), uint32(r.day), r.prompt, r.cached, r.output, r.naming, uint32(r.progress), failed, computed.from, computed.to}}
	s := &l.shards[id[len(id)-1]]
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.entries)+entryBytes > shardBytes {
		s.spilt, s.entries = append(s.spilt, l.spill(s.entries)), s.entries[:0]
	}
	s.entries = append(s.entries, e.id[:]...)
	for _, word := range e.words {
		s.entries = binary.LittleEndian.AppendUint32(s.entries, word)
	}
}

func (l *ledger) decode(stored []byte) (requestID, request) {
	word := func(i int) uint32 { return binary.LittleEndian.Uint32(stored[len(requestID{})+4*i:]) }
	r := request{
		payer: l.payers[word(0)], day: int32(word(1)), prompt: word(2), cached: word(3), output: word(4),
		naming: word(5), progress: progress(word(6)), failed: word(7) != 0,
	}
	if computed := (part{word(8), word(9)}); computed != (part{}) {
		r.computed = []part{computed}
	}
	return requestID(stored), r
}

func (l *ledger) numberOf(who unique.Handle[payer]) uint32 {
	number, known := l.numbers.Load(who)
	if !known {
		l.mu.Lock()
		defer l.mu.Unlock()
		if number, known = l.numbers.LoadOrStore(who, uint32(len(l.payers))); !known {
			l.payers = append(l.payers, who)
		}
	}
	return number.(uint32)
}

// spill keeps its error for [ledger.each].
func (l *ledger) spill(entries []byte) extent {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.file == nil && l.err == nil {
		if l.file, l.err = os.CreateTemp("", "baton-usage-"); l.err == nil {
			l.err = os.Remove(l.file.Name()) // so that it goes when the process does
		}
	}
	if l.err == nil {
		_, l.err = l.file.Write(entries)
	}
	l.size += int64(len(entries))
	return extent{l.size - int64(len(entries)), len(entries)}
}

// each visits every request once, with all its lines merged.
func (l *ledger) each(visit func(request)) error {
	requests, buffer := map[requestID]request{}, make([]byte, shardBytes)
	take := func(entries []byte) {
		for ; len(entries) > 0; entries = entries[entryBytes:] {
			id, r := l.decode(entries)
			if known, found := requests[id]; found {
				r = merge(r, known)
			}
			requests[id] = r
		}
	}
	for i := range l.shards {
		clear(requests)
		for _, part := range l.shards[i].spilt {
			if l.err == nil {
				_, l.err = l.file.ReadAt(buffer[:part.bytes], part.at)
			}
			if l.err != nil {
				return fmt.Errorf("so many lines need a temporary file of %d MB, in $TMPDIR: %w", l.size/1e6+1, l.err)
			}
			take(buffer[:part.bytes])
		}
		take(l.shards[i].entries)
		for _, r := range requests {
			visit(r)
		}
	}
	return nil
}

func (l *ledger) empty() bool { return len(l.payers) == 0 }

func (l *ledger) close() {
	if l.file != nil {
		_ = l.file.Close() // nothing in it is wanted
	}
}
