package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/alecthomas/kong"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/internal/operate/status"
)

// localFlags find a cluster that `up` is running.
type localFlags struct {
	Dir string `default:".baton" type:"path" help:"The --dir of the cluster's \"baton up\"."`
}

func (f *localFlags) cluster() cluster.Remote { return cluster.Remote{Dir: f.Dir} }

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
