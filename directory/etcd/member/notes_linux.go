package member

import "golang.org/x/sys/unix"

func identify(path string) fileID {
	var stat unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat) // without it, a copy passes for a snapshot
	return fileID{stat.Ino, stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)}
}
