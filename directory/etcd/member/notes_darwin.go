package member

import "golang.org/x/sys/unix"

func identify(path string) fileID {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat) // without it, a copy passes for a snapshot
	return fileID{stat.Ino, stat.Btim.Nano()}
}
