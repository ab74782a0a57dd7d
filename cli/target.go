package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/alecthomas/kong"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/transport"
)

// localFlags find a cluster that `up` is running.
type localFlags struct {
	Dir string `default:".baton" type:"path" help:"The --dir of the cluster's \"baton up\"."`
}

func (f *localFlags) cluster() cluster.Remote { return cluster.Remote{Dir: f.Dir} }

// startingCluster is cluster for a command that starts processes. They wait for the directory, so it says if that is down.
func (f *localFlags) startingCluster(ctx context.Context) cluster.Remote {
	go func() {
		if _, err := f.cluster().Status(ctx); errors.Is(err, etcd.ErrNoQuorum) {
			slog.Warn("new stages and gateways wait for the directory", "cause", err)
		}
	}()
	return f.cluster()
}

// targetFlags find any cluster: through --directory if that is given, and otherwise through --dir.
type targetFlags struct {
	localFlags
	directoryFlags `group:"directory"`
	keyFlag        `group:"directory"`
}

// AfterApply settles which cluster is meant. Clusters have the same names, so a wrong guess would
// drain a process of another. The command line comes before the environment, and a tie is refused.
func (f *targetFlags) AfterApply(parsed *kong.Context) error {
	typed := func(name string) bool {
		return slices.ContainsFunc(parsed.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == name })
	}
	switch {
	case typed("dir") && typed("directory"):
		return errors.New("give --dir or --directory, not both")
	case typed("dir"):
		f.directoryFlags = directoryFlags{}
	case !typed("directory") && !f.isLocal() && f.cluster().RunsApartFrom(f.Directory):
		return fmt.Errorf("BATON_DIRECTORY names one cluster, and another runs in %s: give --dir or --directory", f.Dir)
	}
	switch {
	case f.Key != "":
	case f.isLocal():
		f.Key = cluster.KeyIn(f.Dir)
	default:
		f.Key = cluster.KeyAt(f.Directory[0])
	}
	return nil
}

func (f *targetFlags) isLocal() bool { return len(f.Directory) == 0 }

// connect opens the directory for a command whose only output is its answer.
func (f *targetFlags) connect() (*etcd.Directory, error) {
	return f.open(f.keyFlag, 0, slog.New(slog.DiscardHandler))
}

// readStatus adds the likeliest mistake to an error: members that want a key just hang up, which
// looks like an outage.
func (f *targetFlags) readStatus(ctx context.Context, directory *etcd.Directory) (status.Report, error) {
	report, err := status.Read(ctx, directory)
	if err == nil {
		var dead, doubtful []string
		dead, doubtful, err = directory.Unreaped(ctx)
		report.Lapse(dead, doubtful)
	}
	if errors.Is(err, etcd.ErrNoQuorum) && f.Key == "" && f.CA == "" {
		err = fmt.Errorf("%w (if the cluster has a key, give it with --key)", err)
	}
	return report, err
}

// target is a cluster that a command has reached.
type target struct {
	directory *etcd.Directory
	report    status.Report
	dataPlane transport.Transport // only from reachNodes
}

func (t *target) node() baton.Node { return baton.Node{Directory: t.directory, Transport: t.dataPlane} }

func (t *target) close() { _ = t.directory.Close() } // the command has its outcome already

// reach opens the directory of either kind of cluster. It reads the status, so that a wrong address
// or key fails at once, and does not look like an outage that a command must wait out.
func (f targetFlags) reach(ctx context.Context) (*target, error) {
	directory, err := f.connectAny(ctx)
	if err != nil {
		return nil, err
	}
	t := &target{directory: directory}
	if t.report, err = f.readStatus(ctx, directory); err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

// connectAny is connect, but also finds the members of a local cluster.
func (f targetFlags) connectAny(ctx context.Context) (*etcd.Directory, error) {
	if f.isLocal() {
		report, err := f.cluster().Status(ctx)
		if err != nil {
			return nil, err
		}
		for _, member := range report.Directories {
			if member.State == status.Serving {
				f.Directory = append(f.Directory, member.Address)
			}
		}
	}
	return f.connect()
}

// nodeTargetFlags are for a command that also speaks to stages or gateways.
type nodeTargetFlags struct {
	TLS bool `group:"directory" help:"Give this if the nodes run with --tls."`
	targetFlags
}

func (f *nodeTargetFlags) dataPlane() (transport.Transport, error) {
	return (&holderFlags{TLS: f.TLS}).dataPlane(f.keyFlag, nil)
}

func (f *nodeTargetFlags) reachNodes(ctx context.Context) (*target, error) {
	dataPlane, err := f.dataPlane()
	if err != nil {
		return nil, err
	}
	t, err := f.reach(ctx)
	if err == nil {
		t.dataPlane = dataPlane
	}
	return t, err
}
