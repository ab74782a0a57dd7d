package chronicle

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
)

// This file remembers who held each name, since the directory knows only who holds it now.

// Tenant is the last process that held a name.
type Tenant struct {
	Subject
	Epoch   directory.Epoch `json:"epoch"`
	Role    roster.Role     `json:"role"`
	Replica int             `json:"replica,omitempty"`
	Stage   int             `json:"stage,omitempty"`
	PID     int             `json:"pid"`
	URL     string          `json:"url,omitempty"`
	// Series is a gateway's, by which its streams are known when they resume.
	Series uint32 `json:"-"`
	// Excused means that it drained, or that an operator does not expect it back.
	Excused bool `json:"excused,omitempty"`
	// ExitedAt is when this gateway saw it exit, which is a lease before the directory knows. Otherwise it is 0.
	ExitedAt int64 `json:"exitedAt,omitempty"`
	// GoneAt is 0 while it holds the name.
	GoneAt int64 `json:"goneAt,omitempty"`
}

func (t Tenant) departed() bool { return t.GoneAt != 0 }
func (t Tenant) missing() bool  { return t.departed() && !t.Excused }

// supersedes never holds against a present holder, of which the directory is the only judge.
func (t Tenant) supersedes(known Tenant) bool {
	if !known.departed() {
		return false
	}
	if t.Epoch == known.Epoch {
		return !known.Excused && t.Excused
	}
	return t.Epoch.Incarnation != known.Epoch.Incarnation || t.Epoch.Number > known.Epoch.Number
}

func (c *Chronicle) put(tenant Tenant) {
	if c.tenants[tenant.Name].value != tenant {
		c.tenants[tenant.Name] = revised[Tenant]{tenant, c.nextRevision()}
	}
}

// Apply takes changes from the directory, and returns the processes that they show to be lost.
func (c *Chronicle) Apply(changes []directory.Change, now time.Time) (lost []Tenant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	isFirst := c.foundAt.IsZero()
	if isFirst {
		c.foundAt = now
	}
	for _, change := range changes {
		known, found := c.tenants[change.Name]
		last := known.value
		if found && !last.departed() && (change.Gone || change.Epoch != last.Epoch) {
			last.GoneAt = now.UnixMilli()
			c.put(last)
			delete(c.newcomers, change.Name)
			if last.missing() {
				lost = append(lost, last)
			}
		}
		info, ok := roster.Decode(change.Record)
		if ok && !change.Gone && change.Name == roster.PublicName(change.Name) {
			isBack := change.Epoch.Incarnation != last.Epoch.Incarnation && info.Host == last.Host && info.PID == last.PID // from a wipe
			if isFirst {
				c.newcomers[change.Name] = time.Time{}
			} else if !found || last.departed() && last.Excused && last.GoneAt < now.UnixMilli() && !isBack {
				c.newcomers[change.Name] = now
			}
			// After a restart of the directory, releases up to protocol 3 get an incarnation of their own.
			if earlier := 1 <= info.Protocol && info.Protocol <= 3; !earlier {
				c.incarnation = change.Epoch.Incarnation
			}
			c.put(Tenant{
				Subject: Subject{Name: change.Name, Host: info.Host}, Epoch: change.Epoch,
				Role: info.Role, Replica: info.Replica, Stage: info.Stage, PID: info.PID, URL: info.URL, Series: info.Series, Excused: info.Draining,
			})
			if c.newcomers[change.Name].Equal(now) {
				for _, missing := range c.selectTenants(Tenant.missing) {
					c.excuseFor(change.Name, missing, time.UnixMilli(missing.GoneAt))
				}
			}
		}
	}
	return lost
}

// Missing returns the processes that went with no drain and have no successor, by name.
func (c *Chronicle) Missing() []Tenant {
	c.mu.Lock()
	defer c.mu.Unlock()
	missing := c.selectTenants(Tenant.missing)
	slices.SortFunc(missing, func(a, b Tenant) int { return cmp.Compare(a.Name, b.Name) })
	return missing
}

// Drained reports whether the holder of a name under an epoch has said that it leaves.
func (c *Chronicle) Drained(name string, epoch uint64) bool {
	tenant := c.tenant(name)
	return tenant.Epoch.Number == epoch && tenant.Excused
}

// RecallDrains takes the directory's notes of drains, some of which no gateway may have seen. It must come before Keep.
func (c *Chronicle) RecallDrains(drains map[string]directory.Epoch) { c.drains = drains }

// Excuse stops expecting processes back. It passes over names that are not missing.
func (c *Chronicle) Excuse(names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range names {
		if tenant := c.tenants[name].value; tenant.missing() {
			tenant.Excused = true
			c.put(tenant)
		}
	}
}

// excuseIfSucceeded stops expecting a process back if its host has added its like since it failed.
// One that is restarted at once finds its old name still held, and takes another.
func (c *Chronicle) excuseIfSucceeded(lost Tenant, failedAt time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, arrivedAt := range c.newcomers {
		if lost.Role != roster.Stage || arrivedAt.After(failedAt) { // a lost zone's stages come by the hundred
			c.excuseFor(name, lost, failedAt)
		}
	}
}

// mayHaveBeenFoundDead reports whether a lease that ends at a time may have outlasted its process since before the first listing.
func (c *Chronicle) mayHaveBeenFoundDead(lost Tenant, at time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.saved[lost.Epoch] && at.Sub(c.foundAt) <= leaseLag
}

// welcome takes all that the saved past has. The other holders have come while no gateway looked, and may stand in for the missing.
func (c *Chronicle) welcome(saved []Tenant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(saved) == 0 {
		return
	}
	for _, tenant := range saved {
		c.saved[tenant.Epoch] = true
	}
	missing := c.selectTenants(Tenant.missing)
	for name, arrivedAt := range c.newcomers {
		if c.saved[c.tenants[name].value.Epoch] {
			continue
		}
		if arrivedAt.IsZero() {
			c.newcomers[name] = c.foundAt
		}
		for _, lost := range missing {
			c.excuseFor(name, lost, time.UnixMilli(lost.GoneAt))
		}
	}
}

// excuseFor lets a newcomer stand in for one lost process, if it can.
func (c *Chronicle) excuseFor(name string, lost Tenant, failedAt time.Time) {
	heir := c.tenants[name].value
	arrivedAt, isNew := c.newcomers[name]
	if !isNew || c.tenants[lost.Name].value != lost || heir.Host != lost.Host || heir.Role != lost.Role {
		return
	}
	standsIn := lost.URL != "" && heir.URL == lost.URL // it could not have listened there before
	if lost.Role == roster.Stage {
		model, _, stage, _ := roster.ParseStageName(lost.Name)
		heirsModel, _, heirsStage, err := roster.ParseStageName(name)
		standsIn = err == nil && arrivedAt.After(failedAt) && heirsModel == model && heirsStage == stage
	}
	if standsIn {
		delete(c.newcomers, name)
		lost.Excused = true
		c.put(lost)
	}
}

// subject returns a holder under its public name, and with its host.
func (c *Chronicle) subject(holder baton.Placement) Subject {
	subject := Subject{Name: roster.PublicName(holder.Name), Host: c.tenant(holder.Name).Host}
	if subject.Name == holder.Name { // otherwise the epoch is that of a temporary name
		subject.Term = holder.Epoch
	}
	return subject
}

func (c *Chronicle) tenant(name string) Tenant {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tenants[name].value
}

func (c *Chronicle) selectTenants(wanted func(Tenant) bool) (tenants []Tenant) {
	for _, tenant := range c.tenants {
		if wanted(tenant.value) {
			tenants = append(tenants, tenant.value)
		}
	}
	return tenants
}
