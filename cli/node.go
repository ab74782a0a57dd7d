package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/internal/sys/release"
	"fernhollow.example/baton/transport"
	"fernhollow.example/baton/transport/tcp"
	"fernhollow.example/baton/transport/unix"
)

// commonFlags are those of every kind of node.
type commonFlags struct {
	keyFlag
	logFlags
	chaosFlag
}

// holderFlags are those that `up` passes on to both stages and gateways.
type holderFlags struct {
	Transport    string        `default:"tcp" enum:"tcp,unix" help:"The data plane: tcp, or unix for Unix sockets within a host and TCP between hosts."`
	TLS          bool          `help:"Encrypt the data plane, at some CPU for each byte. It needs --key, and must be the same on every node."`
	Lease        time.Duration `default:"2s" help:"How long a name stays with a holder that has gone silent. Longer suits a directory with slow elections, and delays a name's next holder, but not failover."`
	DrainTimeout time.Duration `default:"15m" help:"How long a drain may take. What no peer can take over then fails. Shorter speeds up an upgrade, and cuts off the longest generations."`
	Audit        string        `type:"path" placeholder:"DIR" help:"Record each step, binding and frame in this folder, for checking the promises. It costs CPU, and disk for every token."`

	tokenFlag
}

func (f *holderFlags) check() error {
	return cmp.Or(within("lease", f.Lease, 200*time.Millisecond, time.Hour), within("drain-timeout", f.DrainTimeout, time.Millisecond, 24*time.Hour))
}

// nodeFlags are all that a stage and a gateway share.
type nodeFlags struct {
	Listen    string `group:"node" default:"127.0.0.1:0" placeholder:"HOST:PORT" help:"Where other nodes reach this one; 127.0.0.1:0 unless given. Port 0 takes a free one, and a fixed one suits a firewall. Beyond loopback it needs --key."`
	Advertise string `group:"node" placeholder:"HOST[:PORT]" help:"The address that other nodes dial, if it is not --listen, as behind NAT or with 0.0.0.0."`
	Host      string `group:"node" placeholder:"NAME" help:"What fails together with this process; the host name unless given. Standby copies are kept off it. In a container, give the machine's name."`
	Zone      string `group:"node" placeholder:"NAME" help:"A group of machines that may fail together, such as a rack or a data centre. Standby copies go to other zones where there are any."`

	holderFlags    `group:"node"`
	commonFlags    `group:"node"`
	directoryFlags `group:"directory"`
	modelFlags     `group:"model"`
}

// AfterApply lets a node join a cluster of `up` with no --key.
func (f *nodeFlags) AfterApply() error {
	if f.Key == "" && len(f.Directory) > 0 {
		f.Key = cluster.KeyAt(f.Directory[0])
	}
	return nil
}

func (f *nodeFlags) check() error {
	if len(f.Directory) == 0 {
		return errors.New("--directory is missing: give the directory's members, such as 127.0.0.1:2379")
	}
	return cmp.Or(checkAddress("listen", f.Listen), checkPlace("host", f.Host), checkPlace("zone", f.Zone), f.holderFlags.check(), f.modelFlags.check())
}

// strayText is what an environment file can leave on a value: a space, a carriage return, or a comment, which systemd keeps.
var strayText = regexp.MustCompile(`^\s|\s$|\s#`)

// checkPlace refuses a name that would pass for another host or zone, so that a standby could fail with its original.
func checkPlace(flag, name string) error {
	if strayText.MatchString(name) {
		return fmt.Errorf("--%s is %q, want a name with no comment or white space around it", flag, name)
	}
	return nil
}

// join connects to the directory, which the caller closes.
func (f *nodeFlags) join() (baton.Node, *etcd.Directory, error) {
	logger := f.startLogging()
	f.publishVitals()
	dataPlane, err := f.dataPlane(f.keyFlag, logger)
	if err == nil {
		dataPlane, err = f.cuttable(dataPlane)
	}
	if err != nil {
		return baton.Node{}, nil, err
	}
	directory, err := f.open(f.keyFlag, f.Lease, logger)
	if err != nil {
		return baton.Node{}, nil, err
	}
	logger.Info("starting", "version", release.Version(), "directory", f.Directory)
	return baton.Node{
		Directory: directory, Transport: dataPlane, Listen: f.Listen, Advertise: f.Advertise, Host: f.Host, Zone: f.Zone,
		Logger: logger, AuditDir: f.Audit, DrainTimeout: f.DrainTimeout, FailIfNameTaken: true,
		OnDrainTimeout: cluster.FindLifeline().DrainTimedOut,
	}, directory, nil
}

func (f *holderFlags) dataPlane(clusterKey keyFlag, logger *slog.Logger) (transport.Transport, error) {
	k, err := clusterKey.loadKey()
	if err != nil {
		return nil, err
	}
	if f.TLS && k == nil {
		return nil, errors.New("--tls needs --key")
	}
	config := tcp.Config{Key: k, TLS: f.TLS, Logger: logger}
	if f.Transport == "unix" {
		return unix.New(config), nil
	}
	return tcp.New(config), nil
}

// serve returns when a node has ended, or its supervisor says stop. The end of ctx, which is a
// signal, starts its drain.
func serve(ctx context.Context, drain func(), wait func() error) error {
	defer standardError.Flush()
	lifeline := cluster.FindLifeline()
	lifeline.Ready()
	defer context.AfterFunc(ctx, drain)()
	ended := make(chan error, 1)
	go func() { ended <- wait() }()
	select {
	case err := <-ended:
		return err
	case <-lifeline.Cut():
		return nil
	}
}

// starting returns the context in which a node waits for its name. It also ends if a supervisor
// stops the node.
func starting(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-cluster.FindLifeline().Cut():
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// unlessStopped drops the error of work that ended because it was told to.
func unlessStopped(ctx context.Context, err error) error {
	if ctx.Err() == nil {
		return err
	}
	return nil
}
