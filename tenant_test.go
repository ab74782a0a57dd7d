package baton

import "testing"

func TestNoTwoClientsOrSaltsShareATenant(t *testing.T) {
	names := []string{"", "a", "b", `"`, `"a"`, `a" salt "b`}
	for _, salt := range []string{"", "b"} {
		names = append(names, `"a" salt "`+salt+`"`, (&Request{Client: `"a" salt "b"`, CacheSalt: salt}).tenant())
	}
	seen := map[string][2]string{}
	for _, client := range names {
		for _, salt := range names {
			tenant, pair := (&Request{Client: client, CacheSalt: salt}).tenant(), [2]string{client, salt}
			if other, taken := seen[tenant]; taken && other != pair {
				t.Errorf("%q and %q are both %s", other, pair, tenant)
			}
			seen[tenant] = pair
		}
	}
	if got := (&Request{Client: "ann"}).tenant(); got != "ann" {
		t.Errorf("a client with no salt became %s, so its older cursors would be refused", got)
	}
}
