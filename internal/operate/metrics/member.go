package metrics

import (
	"net/http"
	"time"
)

// MemberStats has the fields of member.Stats. Importing those would link etcd's server into every gateway.
type MemberStats struct {
	Name                      string
	Serving, Leading          bool
	Voters                    int
	StoreBytes, DiskFreeBytes int64
	Flush                     time.Duration
}

// Member returns the handler of a directory member's /metrics.
func Member(read func() MemberStats, version string) http.Handler {
	oneIf := map[bool]float64{true: 1}
	return handler(nil, func(s scrape) {
		stats := read()
		s.add("info", "Always 1, with the name that the process holds and its version.", 1, "name", stats.Name, "version", version)
		s.add("directory_serving", "1 while the member takes clients and knows the leader.", oneIf[stats.Serving])
		s.add("directory_leading", "1 while the member is the leader.", oneIf[stats.Leading])
		s.add("directory_voters", "Members that have a vote. Most of them must be up.", float64(stats.Voters))
		s.add("directory_store_bytes", "The size of the member's database.", float64(stats.StoreBytes))
		s.add("directory_disk_free_bytes", "Room on the member's disk. It stops serving below 10 MiB.", float64(stats.DiskFreeBytes))
		s.add("directory_flush_seconds", "How long the disk last took for a flush. Each renewal waits for one.", stats.Flush.Seconds())
	})
}
