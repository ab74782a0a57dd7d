package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
)

// reportSteady prints what the members cost over a period, and how long the status calls take.
func reportSteady(ctx context.Context, members testbed.Cluster, dir *etcd.Directory, period time.Duration) error {
	before, err := usage(members)
	if err := errors.Join(err, pause(ctx, period)); err != nil {
		return err
	}
	after, err := usage(members)
	if err != nil {
		return err
	}
	for i, member := range members {
		fmt.Printf("%s: %.2f cores, %d MB of memory, %d MB of disk\n", member.Name,
			(after[i].CPUTime()-before[i].CPUTime())/period.Seconds(), after[i].ResidentMemory()/1e6, folderBytes(member.DataDir)/1e6)
	}
	began := time.Now()
	entries, listErr := dir.List(ctx, "")
	_, membersErr := dir.Members(ctx)
	fmt.Printf("List of %d names and Members took %v\n", len(entries), time.Since(began).Round(time.Millisecond))
	return errors.Join(listErr, membersErr)
}

func usage(members testbed.Cluster) ([]procfs.ProcStat, error) {
	var stats []procfs.ProcStat
	for _, member := range members {
		process, err := procfs.NewProc(member.PID())
		if err != nil {
			return nil, err
		}
		stat, err := process.Stat()
		if err != nil {
			return nil, err
		}
		stats = append(stats, stat)
	}
	return stats, nil
}

// folderBytes skips the files that are removed while it counts.
func folderBytes(folder string) (total int64) {
	_ = filepath.WalkDir(folder, func(_ string, entry fs.DirEntry, _ error) error {
		if entry == nil {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}
