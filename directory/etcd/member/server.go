package member

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"fernhollow.example/baton/internal/sys/spool"
)

const (
	// electionTimeout is short so that an election, of one to two of these, fits well inside a lease.
	electionTimeout = 300 * time.Millisecond
	electionTicks   = 6 // each is a heartbeat, which wakes every member
	// handOverTimeout bounds the wait for a successor, who may be stopping too.
	handOverTimeout = 2 * electionTimeout
	// logEntries is how much of the Raft log is kept in memory, and between two snapshots. Relays
	// write 10 to 40 entries a second, so this is at least 25 seconds.
	logEntries = 1000
	// commitInterval is the time between two writes of the database. What it lacks is safe in the log.
	commitInterval = 2 * time.Second
	// walSegmentBytes is an eighth of etcd's own, since a restart reads every segment.
	walSegmentBytes = 8 << 20
)

var shrinkWAL = sync.OnceFunc(func() { wal.SegmentSizeBytes = walSegmentBytes })

// server is one run of etcd. A member may go through several.
type server struct {
	etcd        *etcdserver.EtcdServer
	raft        http.Handler
	screen      *screen
	store       *logStore
	promotion   promotion
	established bool // the directory was serving before this member joined it
	lateBefore  bool // see whyLate
	nextSeal    time.Time

	running context.Context // ends when clients must leave
	dismiss context.CancelFunc
	workers sync.WaitGroup

	forgetful atomic.Bool // see closeIfForgetful
	serving   atomic.Bool
	left      atomic.Bool   // it has asked for its own removal, and takes no more notes
	outdated  atomic.Bool   // see errMissedRevival
	settled   atomic.Uint64 // a revival after which a quiet time has begun

	changing     sync.Mutex // one change of membership at a time
	lastAdmitted time.Time
}

// startServer starts etcd: as the founder of a cluster, or else from the log on the disk, in a term if that is not zero.
// It uses etcd's server without package embed, which would own the ports and take TLS only from files.
func (m *Member) startServer(founds bool, term uint64) (*server, error) {
	cfg, err := m.etcdConfig(founds)
	if err != nil {
		return nil, err
	}
	shrinkWAL()
	s := &server{}
	cfg.Logger = newZapLogger(m.log, func(cause error) { m.beforeCrash(s, cause) })
	cfg.ServerFeatureGate = features.NewDefaultServerFeatureGate(m.cfg.Name, cfg.Logger)
	etcd, err := etcdserver.NewServer(cfg)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDisk, err)
	}
	s.etcd = etcd
	s.installLogStore()
	s.installScreen(term)
	etcd.Start()
	s.raft = etcdhttp.NewPeerHandler(cfg.Logger, etcd)
	s.running, s.dismiss = context.WithCancel(context.Background())
	return s, nil
}

// beforeCrash runs when etcd is about to end the process. If it does so over data that it has not
// served from yet, it would do the same at every start.
func (m *Member) beforeCrash(s *server, cause error) {
	if !s.serving.Load() && !isSystemError(cause) {
		m.log.Error("etcd cannot use the data folder, so this member will start empty", "error", m.disk.disown())
	}
	m.flushLog()
	spool.Stderr.Flush() // the program's log waits there in its turn
}

// isSystemError tells a failure of the machine from one of the data.
func isSystemError(err error) bool { return errors.As(err, new(syscall.Errno)) }

func (m *Member) etcdConfig(founds bool) (config.ServerConfig, error) {
	peerURLs, peerErr := types.NewURLs([]string{m.cfg.peerURLs()[m.cfg.Name]})
	clientURLs, clientErr := types.NewURLs([]string{m.cfg.url(m.clientAddress())})
	return config.ServerConfig{
		Name: m.cfg.Name, DataDir: m.disk.path(etcdFolder),
		PeerURLs: peerURLs, ClientURLs: clientURLs, PeerTLSInfo: m.peerTLS,
		InitialPeerURLsMap:  types.URLsMap{m.cfg.Name: peerURLs},
		NewCluster:          founds,
		InitialClusterToken: rand.Text(), // so that no two clusters have the same id

		TickMs:                     uint(electionTimeout.Milliseconds() / electionTicks),
		ElectionTicks:              electionTicks,
		InitialElectionTickAdvance: true,
		PreVote:                    true,
		MaxLearners:                1,
		// etcd's check would hold up a join until all members have been connected for 5 s.
		StrictReconfigCheck: false,

		SnapshotCount: logEntries, SnapshotCatchUpEntries: logEntries, MaxSnapFiles: 2, MaxWALFiles: 2,
		BackendFreelistType:  "hashmap",
		BackendBatchInterval: commitInterval,

		// etcd's defaults.
		MaxTxnOps: 128, MaxRequestBytes: 3 << 19, MaxConcurrentStreams: 1 << 16,
		WarningApplyDuration: 100 * time.Millisecond, WarningUnaryRequestDuration: 300 * time.Millisecond,
		AuthToken: "simple", BcryptCost: 10, TokenTTL: 300,
		DowngradeCheckTime: 5 * time.Second, CompactHashCheckTime: time.Minute,
		V2Deprecation: config.V2DeprDefault,
	}, errors.Join(peerErr, clientErr)
}

// handOver makes a named member the leader, if it can.
func (s *server) handOver(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	for _, member := range s.etcd.Cluster().Members() {
		if member.Name == name {
			_ = s.etcd.MoveLeader(ctx, uint64(s.etcd.MemberID()), uint64(member.ID)) // the caller tries again
		}
	}
}

// stepDown gives leadership to any other voter, if this member has it. Failing that, there will be an election.
func (s *server) stepDown() {
	handedOver := make(chan struct{})
	go func() {
		_ = s.etcd.TryTransferLeadershipOnShutdown()
		close(handedOver)
	}()
	select {
	case <-handedOver:
	case <-time.After(handOverTimeout):
	}
}

// stop hands over leadership, sends the clients away and stops etcd.
func (s *server) stop() {
	s.stepDown()
	s.dismiss()
	s.workers.Wait()
	s.etcd.HardStop()
}
