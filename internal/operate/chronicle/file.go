package chronicle

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// A file is an Excerpt in JSON, named live-v1-INCARNATION-GATEWAY.json. The directory's incarnation
// keeps clusters apart that share a folder. A reset or a restore ends it, so its location is saved too.
const (
	filePrefix = "live-v1-"
	// saveRest is the least time between two writes.
	saveRest = 500 * time.Millisecond
	// touchInterval is the most, so that a file's age says when its gateway last ran.
	touchInterval = time.Hour
)

// ownFile matches exactly the names of excerpts, their drafts and pulses. The folder may hold other
// people's data, so nothing else is ever removed.
var ownFile = regexp.MustCompile(`^` + filePrefix + `[0-9a-f]{1,16}-(gateway-\d+(-guest-[0-9a-f]+)?\.json(\.new)?|\d{19}-\d+\` + pulseSuffix + `)$`)

// SetLocation has incidents outlast the incarnations of the directory at a location. It must come before Keep.
func (c *Chronicle) SetLocation(location string) { c.location = location }

// RecallIncarnation is for a gateway that starts while the directory is away, and takes it from a saved view.
func (c *Chronicle) RecallIncarnation(incarnation uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.incarnation = cmp.Or(c.incarnation, incarnation)
}

// Keep merges in the files that the cluster's gateways left in a folder, and then keeps this
// gateway's file up to date until ctx ends, when it saves what is left. A bad disk costs only the files.
// Before the first Apply it takes only their incidents, since nothing says which of their processes still run.
func (c *Chronicle) Keep(ctx context.Context, dir, gateway string, logger *slog.Logger) {
	if err := c.load(dir, time.Now()); err != nil {
		logger.Warn("the live page has lost some of its past", "dir", dir, "error", err)
	}
	warning := rate.Sometimes{Interval: touchInterval}
	var retry <-chan time.Time
	for touches := time.Tick(touchInterval); ; {
		select {
		case <-c.changed:
		case <-touches:
		case <-retry:
		case <-ctx.Done():
		}
		last := ctx.Err() != nil
		retry = nil
		if err := c.save(dir, gateway); err != nil {
			retry = time.After(saveRest)
			warning.Do(func() { logger.Warn("the live page cannot save its past", "dir", dir, "error", err) })
		}
		if last {
			return
		}
		select {
		case <-time.After(saveRest):
		case <-ctx.Done():
		}
	}
}

func (c *Chronicle) clusterPrefix() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return fmt.Sprintf("%s%x-", filePrefix, c.incarnation)
}

func (c *Chronicle) save(dir, gateway string) error {
	path := filepath.Join(dir, c.clusterPrefix()+strings.ReplaceAll(gateway, "/", "-")+".json")
	excerpt := c.excerpt(0, func(Tenant) bool { return true })
	excerpt.Location = c.location
	return writeExcerpt(path, excerpt)
}

func writeExcerpt(path string, excerpt Excerpt) error {
	encoded, _ := json.Marshal(excerpt) // plain fields cannot fail
	if err := os.WriteFile(path+".new", encoded, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func readExcerpt(path string) (excerpt Excerpt, err error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return excerpt, err
	}
	if err := json.Unmarshal(encoded, &excerpt); err != nil {
		return excerpt, fmt.Errorf("%s: %w", path, err)
	}
	return excerpt, nil
}

// ForgetProcesses has the files in a folder expect no process back, and keeps their incidents.
// It is for a cluster that starts afresh, before any of its gateways runs.
func ForgetProcesses(dir string) (err error) {
	files, _ := os.ReadDir(dir) // it may not exist yet, and gateways warn of other trouble
	for _, file := range files {
		if !ownFile.MatchString(file.Name()) || !strings.HasSuffix(file.Name(), ".json") {
			continue
		}
		path := filepath.Join(dir, file.Name())
		if excerpt, failure := readExcerpt(path); failure == nil && len(excerpt.Tenants) > 0 {
			excerpt.Tenants = nil
			err = errors.Join(err, writeExcerpt(path, excerpt))
		}
	}
	return err
}

// load also removes old files, of any cluster.
func (c *Chronicle) load(dir string, now time.Time) error {
	files, err := os.ReadDir(dir)
	var saved []Tenant
	for _, file := range files {
		if !ownFile.MatchString(file.Name()) {
			continue
		}
		path := filepath.Join(dir, file.Name())
		switch info, failure := file.Info(); {
		case failure != nil: // another gateway has just renamed or removed it
		case now.Sub(info.ModTime()) > Retention:
			_ = os.Remove(path) // it is tried again at the next start
		case !strings.HasSuffix(path, ".json"):
		case strings.HasPrefix(file.Name(), c.clusterPrefix()):
			tenants, failure := c.loadFile(path, info.ModTime(), now)
			saved, err = append(saved, tenants...), errors.Join(err, failure)
		default:
			c.loadEarlierIncarnation(path, now)
		}
	}
	c.welcome(saved)
	return err
}

func (c *Chronicle) loadFile(path string, savedAt, now time.Time) ([]Tenant, error) {
	excerpt, err := readExcerpt(path)
	if err != nil {
		return nil, err
	}
	if excerpt = excerpt.afterItsGateway(savedAt, c.drains); !c.hasListing() {
		excerpt.Tenants = nil
	}
	c.Merge(excerpt, now)
	return excerpt.Tenants, nil
}

func (c *Chronicle) hasListing() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.foundAt.IsZero()
}

// loadEarlierIncarnation takes only the events, since the directory has forgotten the processes. It passes over another cluster's file.
func (c *Chronicle) loadEarlierIncarnation(path string, now time.Time) {
	excerpt, err := readExcerpt(path)
	if err != nil || excerpt.Location == "" || excerpt.Location != c.location {
		return
	}
	var incarnation uint64
	_, _ = fmt.Sscanf(filepath.Base(path), filePrefix+"%x-", &incarnation) // ownFile has matched it
	for _, event := range excerpt.Events {
		for i, subject := range event.Subjects {
			if subject.Term != 0 { // epochs start again, and a new loss must not pass for an old one
				event.Subjects[i].Term += incarnation
			}
		}
	}
	c.Merge(Excerpt{Events: excerpt.Events}, now)
}
