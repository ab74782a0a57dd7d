package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/internal/observe/status"
	"fernhollow.example/baton/internal/runtime/cluster"
)

// localFlags find a cluster that `up` is running.
type localFlags struct {
	Dir string `default:".baton" help:"The --dir of the cluster's \"baton up\"."`
}

func (f *localFlags) cluster() cluster.Remote { return cluster.Remote{Dir: f.Dir} }

// targetFlags find any cluster: through --directory if that is given, and otherwise through --dir.
type targetFlags struct {
	localFlags
	directoryFlags `group:"directory"`
	keyFlag        `group:"directory"`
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
	if errors.Is(err, etcd.ErrNoQuorum) && f.Key == "" && f.CA == "" {
		err = fmt.Errorf("%w (if the cluster has a key, give it with --key)", err)
	}
	return report, err
}
