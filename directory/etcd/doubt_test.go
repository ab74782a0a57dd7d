package etcd_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/internal/conformance"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/verify/known"
)

func TestEmptyMembersGrantNoNameThatMayBeHeld(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{etcd.DefaultPrefix, "other/"} {
		t.Run(prefix, func(t *testing.T) {
			t.Parallel()
			b := newBed(t, 1)
			path := b.proxy(b.members[0].ClientAddress)
			old := b.juror(etcd.Config{Endpoints: []string{path.address}, Prefix: prefix}, "a", "")
			b.awaitJuriesUnder(prefix, 1)
			mend := path.cut()
			b.restart(func() { b.wipe(b.members...) })
			rival, newcomer := b.juror(etcd.Config{Prefix: prefix}, "a", ""), b.juror(etcd.Config{Prefix: prefix}, "b", "")
			if rival.Name() == "a" || old.Stats().LeaseLeft == 0 {
				t.Fatalf("the rival is %s, while the first holder has %v left", rival.Name(), old.Stats().LeaseLeft)
			}
			mend()
			b.awaitName(newcomer, "b")
			if old.Name() != "a" || old.machine.instances.Load() > 1 {
				t.Error("the first holder has lost its name")
			}
		})
	}
}

func TestAFirstStartCanBeConfirmedBeforeOrAfterNodesStart(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	b.restart(func() { b.wipe(b.members...) })
	b.must(b.open(etcd.Config{Prefix: "before"}).ConfirmFirstStart(t.Context()))
	late, early := b.juror(etcd.Config{Prefix: "before"}, "a", ""), b.juror(etcd.Config{}, "a", "")
	if late.Name() != "a" || early.Name() == "a" {
		t.Fatalf("the name is %s with the operator's word, and %s without", late.Name(), early.Name())
	}
	b.must(b.open(etcd.Config{}).ConfirmFirstStart(t.Context()))
	b.awaitName(early, "a")
}

// restart kills the members, and starts them again after something has been done to their disks.
func (b bed) restart(meanwhile func()) {
	b.Helper()
	b.members.Kill()
	meanwhile()
	b.must(b.members.Start())
	b.await(b.members)
}

func TestASnapshotGrantsNoNameThatItHasForgotten(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	path := b.proxy(b.members[0].ClientAddress)
	far := etcd.Config{Endpoints: []string{path.address}}
	witness := b.juror(far, "witness", "")
	b.awaitJuries(1)
	var restore func()
	b.restart(func() { restore = b.snapshotDisk(b.members[0]) })
	holder := b.juror(far, "a", "")
	b.awaitName(holder, "a")
	b.awaitJuries(2)

	b.expectCarried([]*juror{witness, holder}, func() {
		mend := path.cut()
		b.restart(restore)
		rival := b.juror(etcd.Config{}, "a", "")
		if rival.Name() == "a" {
			t.Fatal("the name has two holders")
		}
		b.grantAndForget(b.members, "busy") // so that its revision has passed all that the others have seen
		before := holder.Incarnation()
		mend()
		conformance.Eventually(t, "the holder has claimed again", func() bool { return holder.Incarnation() != before })
	})
	if holder.Name() != "a" {
		t.Errorf("the holder is now %s", holder.Name())
	}
}

func TestASnapshotRevivesNoLapsedLease(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	fleetPath, sleeperPath := b.proxy(b.members[0].ClientAddress), b.proxy(b.members[0].ClientAddress)
	fleet := etcd.Config{Endpoints: []string{fleetPath.address}}
	b.juror(fleet, "witness", "")
	sleeper := b.node(etcd.Config{Endpoints: []string{sleeperPath.address}}, "a", nil)
	wake := sleeperPath.cut()
	var restore func()
	b.restart(func() { restore = b.snapshotDisk(b.members[0]) })
	successor := b.juror(fleet, "a", "")
	b.awaitName(successor, "a")
	b.awaitJuries(2)

	mend := fleetPath.cut()
	b.restart(restore)
	wake()
	conformance.Eventually(t, "the sleeper has a lease", func() bool { return sleeper.Stats().LeaseLeft > 0 })
	if name := sleeper.Name(); name == "a" || jury.RealName(name) != "a" {
		t.Fatalf("the sleeper is %s, while its successor has %v left", name, successor.Stats().LeaseLeft)
	}
	mend()
	dir := b.open(etcd.Config{})
	conformance.Eventually(t, "the successor is listed", func() bool {
		record, err := dir.Lookup(t.Context(), "a")
		return err == nil && record.Epoch == successor.Epoch()
	})
}

func TestARestartOfEverythingNeedsNoCommand(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	folder := t.TempDir()
	first := b.juror(etcd.Config{}, "a", folder)
	b.awaitJuries(1)
	b.restart(first.kill)
	b.awaitName(b.juror(etcd.Config{}, "b", folder), "b")
}

func TestHalfOfTheGatewaysReturnFromALossOfPower(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	folder := t.TempDir()
	first, second := b.juror(etcd.Config{}, "a", folder), b.juror(etcd.Config{}, "b", t.TempDir())
	b.awaitJuries(2)
	b.restart(func() { first.kill(); second.kill() })
	b.awaitName(b.juror(etcd.Config{}, "a", folder), "a")
}

func TestAGatewaysFolderShowsThatASnapshotIsOld(t *testing.T) {
	t.Parallel()
	for name, leaves := range map[string]bool{"that lists no gateway": true, "that lists one that has exited": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBed(t, 1)
			path, folder := b.proxy(b.members[0].ClientAddress), t.TempDir()
			far := etcd.Config{Endpoints: []string{path.address}}
			first := b.juror(far, "first", folder)
			if leaves {
				first.Leave(t.Context())
			}
			var restore func()
			b.restart(func() { first.kill(); restore = b.snapshotDisk(b.members[0]) })
			holder := b.juror(far, "a", folder)
			b.awaitName(holder, "a")
			b.awaitJuries(1)

			mend := path.cut()
			b.restart(restore)
			if b.node(etcd.Config{}, "a", nil).Name() == "a" || b.juror(etcd.Config{}, "a", folder).Name() == "a" {
				t.Fatal("the name has two holders")
			}
			mend()
			b.awaitName(b.juror(etcd.Config{}, "b", ""), "b")
			if holder.Name() != "a" || holder.machine.instances.Load() > 1 {
				t.Error("the holder has lost its name")
			}
		})
	}
}

func TestAGatewaysFolderShowsThatASnapshotIsOfAnIncarnationThatHasEnded(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	path, folder := b.proxy(b.members[0].ClientAddress), t.TempDir()
	near := b.juror(etcd.Config{}, "near", folder)
	b.awaitJuries(1)
	var restore func()
	b.restart(func() { restore = b.snapshotDisk(b.members[0]) })
	before := near.Incarnation()
	b.restart(func() { b.wipe(b.members...) })
	holder := b.juror(etcd.Config{Endpoints: []string{path.address}}, "a", "")
	b.awaitName(holder, "a")
	conformance.Eventually(t, "the gateway has noted the new incarnation", func() bool {
		files, _ := filepath.Glob(folder + "/*/*.lock")
		note, _ := os.ReadFile(files[0])
		return near.Incarnation() != before && strings.Contains(string(note), fmt.Sprintf("%016x", near.Incarnation()))
	})

	path.cut()
	b.restart(func() { near.kill(); restore() })
	b.juror(etcd.Config{}, "near", folder)
	conformance.Eventually(t, "the snapshot is exposed", func() bool {
		rival := b.node(etcd.Config{}, "a", nil)
		if rival.Name() == "a" {
			t.Fatal("the name has two holders")
		}
		return rival.Incarnation() != before
	})
}

func TestAWatchShowsNoHolderOfAnOldCopy(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	dir := b.open(etcd.Config{})
	first := b.claim(dir, "a")
	var restore func()
	b.restart(func() { restore = b.copyDisk(b.members[0]) })
	b.must(first.Release(t.Context()))
	second := b.claim(dir, "a").Record()
	changes := make(chan directory.Change, 16)
	go b.open(etcd.Config{}).Watch(t.Context(), "", func(all []directory.Change) {
		for _, change := range all {
			changes <- change
		}
	})
	<-changes
	b.must(dir.Close())
	b.restart(restore)
	select {
	case change := <-changes:
		if change.Epoch != second.Epoch || !change.Forgotten {
			t.Errorf("after epoch %v, the watch shows %+v", second.Epoch, change)
		}
	case <-time.After(conformance.Patience):
		t.Error("the watch shows nothing")
	}
}

// Such a snapshot is byte for byte a cluster that was shut down, and the new gateway knows no better.
func TestKnownASnapshotWithNoGatewayGrantsAHeldName(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	path := b.proxy(b.members[0].ClientAddress)
	far := etcd.Config{Endpoints: []string{path.address}}
	var restore func()
	b.restart(func() { restore = b.snapshotDisk(b.members[0]) })
	b.juror(far, "witness", "")
	b.awaitName(b.juror(far, "a", ""), "a")
	b.awaitJuries(2)
	defer path.cut()()
	b.restart(restore)
	var verdict error
	if b.juror(etcd.Config{}, "a", "").Name() == "a" {
		verdict = errors.New("the name has two holders")
	}
	known.Fails(t, "snapshot-with-no-gateway-grants-name", verdict)
}

func TestOnlyAnEarlierFleetRefutesAFirstStart(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	b.restart(func() { b.wipe(b.members...) })
	for prefix, report := range map[string]directory.Report{"restarted": {Done: []uint64{1}}, "earlier": {Known: []uint64{1, 2}, Done: []uint64{1}}} {
		d := b.open(etcd.Config{Prefix: prefix})
		report.Incarnation = b.juror(etcd.Config{Prefix: prefix}, "a", "").Incarnation()
		b.must(d.Report(t.Context(), report))
		if err := d.ConfirmFirstStart(t.Context()); (err != nil) != (prefix == "earlier") {
			t.Errorf("after the report of a gateway that is %s: %v", prefix, err)
		}
	}
}

func TestAJurorThatWasOnlyEverAGuestOpensNoDirectory(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	path := b.proxy(b.members[0].ClientAddress)
	b.juror(etcd.Config{Endpoints: []string{path.address}}, "a", "")
	b.awaitJuriesUnder(etcd.DefaultPrefix, 1)
	mend := path.cut()
	b.restart(func() { b.wipe(b.members...) })
	newcomer := b.juror(etcd.Config{}, "b", "")
	b.restart(func() { b.wipe(b.members...) })
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if newcomer.Name() == "b" {
			t.Fatal("the directory has opened with no word from the first fleet")
		}
	}
	mend()
	b.awaitName(newcomer, "b")
}
