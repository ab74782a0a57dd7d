package member

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// What the data folder holds. The folders get removed, so their names must be ours alone.
const (
	lockFile     = "lock"
	etcdFolder   = "baton-etcd"
	tlsFolder    = "baton-tls"
	voterFile    = "voter.json"     // a voterMark; without it, etcdFolder counts for nothing
	notesFile    = "notes.json"     // notes
	membersFile  = "members.json"   // standing.Voters; it outlasts a wipe, so that a member that is joining never founds
	servedFile   = "served"         // empty; it outlasts a wipe and a reset, so that a new directory knows that it is not the first
	lostSeatFile = "lost-seat.json" // from release 4184008: where another process has the seat

	folderVersion = 1
)

// voterMark says that etcdFolder belongs to a voter, and under which settings.
type voterMark struct {
	Version int               `json:"version"`
	Name    string            `json:"name"`
	Peers   map[string]string `json:"peers"`
}

// disk is the data folder. Only the supervisor changes it.
type disk struct {
	root   string
	mark   voterMark // as it should be
	listed []string
	peers  map[string]string
	seals  []seal
	lock   *fileutil.LockedFile
	log    *slog.Logger

	flushing sync.WaitGroup // the name of the last notes

	mu   sync.Mutex
	self standing // its maps are replaced, never changed
}

func openDisk(cfg Config, log *slog.Logger) (*disk, error) {
	d := &disk{root: cfg.DataDir, log: log, listed: cfg.names(), peers: cfg.Peers, mark: voterMark{folderVersion, cfg.Name, cfg.peerURLs()}}
	if err := os.MkdirAll(d.root, 0o700); err != nil {
		return nil, fmt.Errorf("%w: %w", errDisk, err)
	}
	if mark, err := d.readMark(); err == nil && mark.Version != folderVersion {
		return nil, fmt.Errorf("%w, %s, has version %d, and this program knows version %d", errDisk, d.root, mark.Version, folderVersion)
	} else if err == nil && mark.Name != cfg.Name {
		return nil, fmt.Errorf("%w, %s, belongs to the member %q", errDisk, d.root, mark.Name)
	}
	var err error
	if d.lock, err = fileutil.TryLockFile(d.path(lockFile), os.O_CREATE|os.O_WRONLY, 0o600); errors.Is(err, fileutil.ErrLocked) {
		return nil, fmt.Errorf("%w, %s, is in use by another process", errDisk, d.root)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errDisk, err)
	}
	d.inspect()
	return d, nil
}

func (d *disk) path(name string) string { return filepath.Join(d.root, name) }

func (d *disk) close() error {
	d.flushing.Wait()
	return errors.Join(os.RemoveAll(d.path(tlsFolder)), d.lock.Close())
}

func (d *disk) standing() standing {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.self
}

func (d *disk) setStanding(self standing) {
	d.mu.Lock()
	defer d.mu.Unlock()
	self.Name, self.Listed, self.Peers = d.mark.Name, d.listed, d.peers
	if self.Voters.elsewhere(self) != "" { // data counts only in its seat
		self.Voter, self.Cluster = false, 0
	}
	d.self = self
}

// inspect reads the folder, while etcd is not running. A damaged one counts as empty.
func (d *disk) inspect() {
	self, err := d.read()
	if err != nil {
		d.log.Warn("the data folder cannot be used, so this member will start empty", "cause", err)
		self = standing{}
	}
	if data, err := os.ReadFile(d.path(membersFile)); err == nil {
		self.Voters = nil
		_ = json.Unmarshal(data, &self.Voters) // without it, the list of peers has to do
	}
	if d.hasChangedScheme() { // the operator has given the cluster a key, or taken it away, and so wants another directory
		self.Voters = nil
	}
	var lost struct{ At, To string }
	if data, err := os.ReadFile(d.path(lostSeatFile)); err == nil && json.Unmarshal(data, &lost) == nil && lost.At == d.peers[d.mark.Name] {
		self.Voters = seats{d.mark.Name: lost.To}
	}
	d.setStanding(self)
}

func (d *disk) read() (standing, error) {
	mark, err := d.readMark()
	if errors.Is(err, fs.ErrNotExist) {
		return standing{}, nil
	} else if err != nil {
		return standing{}, err
	}
	self := standing{Voters: seats{}}
	for name, url := range mark.Peers { // for a folder that has no membersFile
		self.Voters[name] = addressOf(url)
	}
	if was := mark.Peers[mark.Name]; was != d.mark.Peers[mark.Name] { // or it had a key and has none, or the reverse
		d.log.Warn("the data folder was written at another address, so this member does not use it", "address", was)
		return self, nil
	}
	log, err := readLog(datadir.ToWALDir(d.path(etcdFolder)))
	if err != nil {
		return standing{}, err
	}
	noted, err := d.readNotes(log.member)
	if err != nil {
		return standing{}, err
	}
	self.Voter, self.Cluster, self.id, self.Term = true, log.cluster, log.member, log.term
	self.Revival, self.Index = revivalOf(log.lastTerm), log.last
	self.sightings, self.beside, d.seals = sightings{noted.Witnessed, noted.WitnessedIn}, noted.Beside, noted.Seals
	self.Copied = noted.copied

	applied, err := checkDatabase(d.database(), d.seals)
	if err == nil && applied < log.start {
		// The leader had sent a database, which etcd has yet to put in place of this one.
		sent := filepath.Join(datadir.ToSnapDir(d.path(etcdFolder)), fmt.Sprintf("%016x.snap.db", log.start))
		applied, err = checkDatabase(sent, d.seals)
	}
	if err == nil && applied > log.last {
		err = fmt.Errorf("the log ends at %d, and the database has applied %d", log.last, applied)
	}
	return self, err
}

func (d *disk) hasChangedScheme() bool {
	mark, err := d.readMark()
	was, is := mark.Peers[mark.Name], d.mark.Peers[mark.Name]
	return err == nil && was != is && addressOf(was) == addressOf(is)
}

func (d *disk) database() string { return datadir.ToBackendFileName(d.path(etcdFolder)) }

func (d *disk) readMark() (mark voterMark, err error) {
	data, err := os.ReadFile(d.path(voterFile))
	if err != nil {
		return mark, err
	}
	return mark, json.Unmarshal(data, &mark)
}

// logSummary says whose a Raft log is, which indexes it spans, and how far Raft had got.
type logSummary struct{ cluster, member, start, last, lastTerm, term uint64 }

func readLog(folder string) (logSummary, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), folder)
	if err != nil || len(snapshots) == 0 {
		return logSummary{}, errors.Join(errors.New("the log has no starting point"), err)
	}
	start := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), folder, start)
	if err != nil {
		return logSummary{}, err
	}
	header, state, entries, err := log.ReadAll()
	_ = log.Close() // for a log opened to read, it closes the files and then always fails
	var metadata pb.Metadata
	if err := errors.Join(err, proto.Unmarshal(header, &metadata)); err != nil {
		return logSummary{}, err
	}
	lastTerm := start.GetTerm()
	if len(entries) > 0 {
		lastTerm = entries[len(entries)-1].GetTerm()
	}
	return logSummary{
		cluster: metadata.GetClusterID(), member: metadata.GetNodeID(),
		start: start.GetIndex(), last: start.GetIndex() + uint64(len(entries)), lastTerm: lastTerm, term: state.GetTerm(),
	}, nil
}

// disown makes the folder count as empty from the next time that it is read. Any goroutine may call it.
func (d *disk) disown() error { return d.remove(voterFile) }

// remove takes things out of the folder, so that no loss of power brings them back.
func (d *disk) remove(names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(d.path(name)))
	}
	if err = errors.Join(err, flush(d.root)); err != nil {
		return fmt.Errorf("%w: %w", errDisk, err)
	}
	return nil
}

// wipe empties the folder. The mark goes first, so that a crash cannot leave half a voter.
func (d *disk) wipe() error {
	d.setStanding(standing{Voters: d.standing().Voters})
	d.seals = nil
	if err := d.disown(); err != nil {
		return err
	}
	return d.remove(notesFile, etcdFolder)
}

// beginLog gives an empty folder the ids of a learner, so that etcd starts as one that has yet to hear
// from its leader. etcd's own way of joining asks every member in turn and resolves every name, so
// one that is frozen, behind or gone would hold it up.
func (d *disk) beginLog(cluster, id uint64) error {
	header, err := proto.Marshal(&pb.Metadata{ClusterID: &cluster, NodeID: &id})
	if err != nil {
		return err
	}
	shrinkWAL()
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(d.path(etcdFolder)), header)
	if err != nil {
		return fmt.Errorf("%w: %w", errDisk, err)
	}
	return log.Close()
}

func (d *disk) markVoter(cluster, id uint64) error {
	// etcd flushes its files, but of the folders that lead to them only the log's.
	for _, folder := range []string{filepath.Dir(d.database()), d.path(etcdFolder), d.root} {
		if err := flush(folder); err != nil {
			return fmt.Errorf("%w: %w", errDisk, err)
		}
	}
	_ = flush(d.path("..")) // it may not be ours to read
	if err := d.replace(voterFile, d.mark); err != nil {
		return fmt.Errorf("%w: %w", errDisk, err)
	}
	d.setStanding(standing{Cluster: cluster, id: id, Voter: true, Voters: d.standing().Voters})
	return nil
}

// noteVoters stores who the voters are, if that has changed.
func (d *disk) noteVoters(voters seats) {
	self := d.standing()
	if maps.Equal(self.Voters, voters) {
		return
	}
	if err := errors.Join(d.replace(membersFile, voters), d.remove(lostSeatFile)); err != nil {
		d.log.Warn("cannot note the directory's members", "error", err)
	}
	self.Voters = voters
	d.setStanding(self)
}

// timeFlush returns how long the disk takes to flush a small file.
func (d *disk) timeFlush() time.Duration {
	began := time.Now()
	_ = d.swap(membersFile, func(string) any { return d.standing().Voters }) // it stays as it is
	return time.Since(began)
}

// replace writes a file that outlasts a loss of power.
func (d *disk) replace(name string, value any) error {
	if err := d.swap(name, func(string) any { return value }); err != nil {
		return err
	}
	return flush(d.root)
}

// swap leaves either the old file or the whole new one, whenever the power fails. The value may depend on the new file.
func (d *disk) swap(name string, value func(path string) any) error {
	file, err := os.Create(d.path(name + ".new"))
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(value(file.Name())), fileutil.Fdatasync(file), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), d.path(name))
}

func flush(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
