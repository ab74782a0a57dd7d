package cli

import (
	"net"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"

	"fernhollow.example/baton/internal/runtime/depot"
	"fernhollow.example/baton/transport"
	"fernhollow.example/baton/transport/tcp"
)

type storeCommand struct {
	Host   string `required:""`
	Listen string `required:""`

	keyFlag
}

func (c *storeCommand) Run() error {
	runtime.GOMAXPROCS(1)
	signal.Ignore(syscall.SIGPIPE) // its log goes through the stage that started it
	k, err := c.loadKey()
	if err != nil {
		return err
	}
	return depot.Serve(c.Host, c.Listen, tcp.New(tcp.Config{Key: k}))
}

// joinStore starts the store process of the stage's --host, unless another stage has.
func (c *stageCommand) joinStore(network transport.Transport) (*depot.Client, error) {
	return depot.Join(c.Host, network, func() error {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		address, _, _ := net.SplitHostPort(c.Listen)
		store := exec.Command(self, "store", "--host", c.Host, "--listen", net.JoinHostPort(address, "0"))
		if c.Key != "" {
			store.Args = append(store.Args, "--key", c.Key)
		}
		// A session of its own could be a scheduling group of its own, where idle priority would mean nothing.
		store.Stderr, store.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
		if err := store.Start(); err != nil {
			return err
		}
		go store.Wait()
		return nil
	})
}
