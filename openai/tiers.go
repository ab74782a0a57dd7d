package openai

import (
	"errors"
	"strings"

	"fernhollow.example/baton"
)

// This file reads and names tiers. A key has one, and a request may lower it.

// ceilings has the highest tier that each value of service_tier allows. The last two are other services' names for "auto".
var ceilings = map[string]baton.Tier{
	"flex": baton.Batch, "batch": baton.Batch, "default": baton.Standard, "standard": baton.Standard,
	"priority": baton.Priority, "auto": baton.Priority, "scale": baton.Priority, "on_demand": baton.Priority,
}

// serviceTiers has OpenAI's names, since some of its clients accept no others in an answer.
var serviceTiers = map[baton.Tier]string{baton.Batch: "flex", baton.Standard: "default", baton.Priority: "priority"}

var errBadTier = errors.New("must have tier=priority, tier=standard or tier=batch")

func parseTier(name string) (baton.Tier, error) {
	for tier := range serviceTiers {
		if strings.EqualFold(name, tier.String()) {
			return tier, nil
		}
	}
	return 0, errBadTier
}

func (r *request) readTier(f *fields) {
	name := "auto"
	r.namesTier = f.decode("service_tier", "a string", &name)
	ceiling, known := ceilings[name]
	if !known {
		f.fail(badField("service_tier", "invalid_value", `must be "auto", "default", "flex" or "priority", not %.40q`, name))
	}
	r.ceiling = ceiling
}

// tierUnder leaves a resume's tier to its cursor. A client could otherwise lower its bill just before the last token.
func (r *request) tierUnder(a *account) baton.Tier {
	if r.Cursor != "" {
		return a.tier
	}
	return min(a.tier, r.ceiling)
}

// tierMember is an answer's service_tier and its comma. It is empty for those who use no tiers, since every chunk has it.
func (r *request) tierMember(used baton.Tier) string {
	if used == baton.Standard && !r.namesTier {
		return ""
	}
	return `"service_tier":"` + serviceTiers[used] + `",`
}
