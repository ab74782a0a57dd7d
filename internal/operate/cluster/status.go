package cluster

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/roster"
)

// Status returns the directory's view, corrected by what the supervisor knows of its processes.
func (c *Cluster) Status(ctx context.Context) (status.Report, error) {
	report, err := c.readDirectory(ctx)
	if err != nil {
		return status.Report{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	report.Directories = c.correct(memberRole, c.withPIDs(report.Directories))
	report.Gateways = c.correct(roster.Gateway, report.Gateways)
	report.Endpoints = c.correct(roster.Stage, report.Endpoints)
	report.Sort()
	return report, nil
}

// openDirectory connects afresh each time, since the key may have been changed.
func (c *Cluster) openDirectory() (_ *etcd.Directory, err error) {
	config := etcd.Config{Endpoints: c.Endpoints()}
	if c.config.DirectoryTLS != nil {
		if config.TLS, err = c.config.DirectoryTLS(); err != nil {
			return nil, err
		}
	}
	config.Observer = true
	return etcd.Open(config)
}

// freeLastRun frees the names of an earlier cluster in the folder as their leases end, until ctx does. Its processes
// ended with their supervisor, and the gateways that could answer for their juries start last.
func (c *Cluster) freeLastRun(ctx context.Context) {
	directory, err := c.openDirectory()
	if err != nil {
		return // the nodes fail for the same cause, and name it
	}
	defer directory.Close()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		_, _, _ = directory.FreeReserved(ctx) // the next round tries again
	}
}

func (c *Cluster) readDirectory(ctx context.Context) (report status.Report, err error) {
	directory, err := c.openDirectory()
	if err != nil {
		return report, err
	}
	defer directory.Close()
	return status.Read(ctx, directory)
}

// withPIDs fills in the pids of directory members, and leaves out those that have no process.
func (c *Cluster) withPIDs(members []status.Process) []status.Process {
	var rows []status.Process
	for _, row := range members {
		if s := c.slots[row.Name]; s != nil && len(s.running) > 0 {
			row.PID = s.running[0].pid()
			rows = append(rows, row)
		}
	}
	return rows
}

// correct drops the rows of processes that have exited while their leases last. It adds a row for
// each process that the directory does not list, and for each name that has no process.
func (c *Cluster) correct(role roster.Role, rows []status.Process) []status.Process {
	rows = slices.DeleteFunc(rows, c.hasExited)
	listedNames, listedPIDs := map[string]bool{}, map[int]bool{}
	for _, row := range rows {
		listedNames[row.Name], listedPIDs[row.PID] = true, true
	}
	for _, s := range c.slots {
		if s.role != role {
			continue
		}
		unlisted := func(pid int, state status.State) {
			rows = append(rows, status.Process{Name: s.name, PID: pid, State: state, Replica: s.replica, Stage: s.stage})
		}
		for _, p := range s.running {
			switch {
			case listedPIDs[p.pid()]:
			case p.retired.Load():
				unlisted(p.pid(), status.Draining)
			case p.isReady():
				unlisted(p.pid(), status.Lapsed)
			default:
				unlisted(p.pid(), status.Starting)
			}
		}
		switch {
		case len(s.running) > 0 || listedNames[s.name] || c.scaledAway(s):
		case s.lastPID == 0 && s.due:
			unlisted(0, status.Starting)
		default:
			unlisted(s.lastPID, status.Gone)
		}
	}
	return rows
}

func (c *Cluster) hasExited(row status.Process) bool {
	if s := c.slots[row.Name]; s != nil {
		if slices.ContainsFunc(s.running, func(p *process) bool { return p.pid() == row.PID }) {
			return false
		}
		if s.lastPID == row.PID {
			return true
		}
	}
	// It was started by hand, or by an earlier cluster in this folder. Either way it is local.
	return errors.Is(syscall.Kill(row.PID, 0), syscall.ESRCH)
}
