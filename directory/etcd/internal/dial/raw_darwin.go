package dial

import "net"

// Raw returns the connection as it is. Only on Linux is there a cheaper way to use it.
func Raw(conn net.Conn) net.Conn { return conn }
