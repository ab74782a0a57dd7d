package cli

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/quickexit"
	"fernhollow.example/baton/internal/sys/tuning"
	"fernhollow.example/baton/openai"
)

// lastWords is the least that clients get to read the ends of their streams once the gateway has ended.
const lastWords = 12 * time.Second

// balancerDelay is two of the health checks in deploy/haproxy.cfg.
const balancerDelay = time.Second

// gatewayFlags are those that `up` passes on to gateways.
type gatewayFlags struct {
	APIKeys        string        `name:"api-keys" type:"path" placeholder:"FILE" help:"The keys that clients must send, one to a line, each perhaps with name=NAME, weight=NUMBER and tier=priority, standard or batch. A change takes effect within a second, or at once on SIGHUP. Without them, anyone on this machine may ask, and --http must be on loopback."`
	MaxGenerations int           `default:"20000" help:"Generations that one gateway runs at once. Past it, new requests get 429; resumes may double it. Higher takes more memory, and puts more streams on one process."`
	QueueTime      time.Duration `default:"2.5s" help:"The longest that a new request waits for room before it is accepted or gets 429, up to 1m. Longer serves larger bursts, and makes their clients wait. A lasting overload is refused at once, and so is everything at 0."`
	Standby        baton.Standby `default:"budget" help:"Which generations keep a copy of their state on a peer: never, always, or budget for those that would take long to rebuild. Copies cost memory and bandwidth, and shorten recovery."`
	NoZoneReserve  bool          `help:"With three or more zones, leave room only for the loss of a machine, and not of a zone. The fleet then admits more, and streams may wait or fail if it loses a zone while it is full."`
	Permit         time.Duration `default:"120ms" help:"The shortest time that a silent stage keeps its work. Shorter recovers from a freeze sooner, and takes more hiccups for freezes."`
	Usage          string        `type:"path" placeholder:"DIR" help:"Append a line of JSON for each request to files in this folder, for billing with \"baton usage\". A line takes about 220 bytes, and no file is ever removed. Gateways may share the folder."`
	HistorySize    byteSize      `default:"4GiB" help:"The most disk for request history. A request takes about 140 bytes, so too little forgets it before a day has passed."`
}

func (f *gatewayFlags) check() error {
	return cmp.Or(within("max-generations", f.MaxGenerations, 1, 10_000_000), within("permit", f.Permit, baton.MinPermit, 10*time.Second),
		within("queue-time", f.QueueTime, 0, baton.MaxQueueTime))
}

type gatewayCommand struct {
	Name    string `placeholder:"NAME" help:"Take this name, such as gateway/0, and wait for it if it is held. Otherwise the lowest free one."`
	HTTP    string `default:"127.0.0.1:8080" help:"Where clients connect. Beyond loopback it needs --api-keys."`
	URL     string `placeholder:"URL" help:"The URL at which operators and other gateways reach this gateway, if it does not follow from --http and --advertise."`
	History string `type:"path" placeholder:"DIR" help:"Where to keep a day of history for \"baton trace\"; baton/history in the user's cache folder unless given. Gateways may share one, and then answer for each other."`

	gatewayFlags `group:"gateway"`
	nodeFlags

	listener     *net.TCPListener
	stopRefusing func()
	portErr      error // for Run to report
}

// openPort comes before the model is opened, so that liveness probes pass while an engine starts.
func (c *gatewayCommand) openPort() {
	c.listener, c.portErr = c.listenHTTP()
	if c.portErr == nil {
		c.stopRefusing = sync.OnceFunc(openai.RefuseWhileStarting(c.listener, c.startLogging()))
	}
}

func (c *gatewayCommand) closePort() {
	if c.listener != nil {
		c.stopRefusing()
		c.listener.Close()
	}
}

func (c *gatewayCommand) Validate() error {
	_, err := c.index()
	return cmp.Or(err, checkAddress("http", c.HTTP), c.gatewayFlags.check(), c.nodeFlags.check())
}

func (c *gatewayCommand) index() (int, error) {
	if c.Name == "" {
		return baton.AnyFree, nil
	}
	index, err := strconv.Atoi(c.Name[strings.LastIndexByte(c.Name, '/')+1:])
	if err != nil || index < 0 || roster.GatewayName(index) != c.Name {
		return 0, fmt.Errorf("%q is not a gateway's name, such as gateway/0", c.Name)
	}
	return index, nil
}

func (c *gatewayCommand) Run(ctx context.Context) error {
	sprinter := tuning.NewSprinter(resumeThreads, time.Second)
	gatewayRuntime.Apply()
	quickexit.Prepare()
	followKeys, err := openKeyFile(ctx, c.APIKeys)
	if err != nil {
		return err
	}
	model, err := c.load()
	if err != nil {
		return err
	}
	config := baton.GatewayConfig{Model: model, MaxGenerations: c.MaxGenerations, Standby: c.Standby, Permit: c.Permit, BalancerDelay: balancerDelay}
	config.NoZoneReserve, config.QueueTime = c.NoZoneReserve, cmp.Or(c.QueueTime, -1)
	if config.Index, err = c.index(); err != nil {
		return err
	}
	if c.portErr != nil {
		return c.portErr
	}
	node, directory, err := c.join()
	if err != nil {
		return err
	}
	defer directory.Close()
	config.Node, config.URL = node, c.publicURL(c.listener)

	watched, err := c.observe(&config)
	if err != nil {
		return err
	}
	defer watched.history.Close()
	config.CursorSecret, config.AcceptedCursorSecret, err = c.cursorSecrets(watched.dir, node.Logger)
	if err != nil {
		return err
	}
	config.Folder = filepath.Join(watched.dir, "jurors")
	logEndings(&config)
	stopTraces, err := exportTraces(ctx, &config)
	if err != nil {
		return err
	}
	defer stopTraces()
	meter, stopMeter, err := c.openUsage(&config, watched)
	if err != nil {
		return err
	}
	defer stopMeter()

	claiming, cancel := starting(ctx)
	defer cancel()
	gateway, err := baton.StartGateway(claiming, config)
	c.stopRefusing()
	if err != nil {
		return unlessStopped(claiming, err)
	}

	server := openai.NewServer(openai.Config{
		Gateway: gateway, Tokenizer: model, Logger: node.Logger, Operator: watched.handler(ctx, gateway, model, directory),
		OnResume: sprinter.Sprint, Meter: meter,
	})
	watched.front = server
	followKeys(server)
	served := make(chan error, 1)
	go func() {
		served <- server.Serve(c.listener)
		gateway.Close()
	}()
	drainBegan := sync.OnceValue(time.Now)
	err = serve(ctx, func() { drainBegan(); gateway.Drain() }, gateway.Wait)
	gateway.Close()
	if err == nil {
		watched.page.Leave()
	}
	select {
	case failure := <-served:
		return fmt.Errorf("serve HTTP: %w", failure)
	default:
	}
	// Generations never wait for their clients, so a slow one may still have much to read.
	ending, cancel := context.WithTimeout(context.Background(), max(c.DrainTimeout-time.Since(drainBegan()), lastWords))
	defer cancel()
	_ = server.Shutdown(ending) // it cuts off what is left
	return err
}

func (c *gatewayCommand) listenHTTP() (*net.TCPListener, error) {
	if err := checkExposure("http", c.HTTP, "api-keys", c.APIKeys); err != nil {
		return nil, err
	}
	address, err := net.ResolveTCPAddr("tcp", c.HTTP)
	if err != nil {
		return nil, err
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w (choose another address with --http)", err)
	}
	return listener, nil
}

func (c *gatewayCommand) publicURL(listener net.Listener) string {
	host, port, _ := net.SplitHostPort(listener.Addr().String())
	if net.ParseIP(host).IsUnspecified() {
		reachable := cmp.Or(c.Advertise, c.Listen)
		if host, _, _ = net.SplitHostPort(reachable); host == "" {
			host = strings.Trim(reachable, "[]")
		}
	}
	return cmp.Or(c.URL, "http://"+net.JoinHostPort(host, port))
}
