// Counter is a service that moves between processes under load, and counts each call once.
//
//	counter KEY_FILE DIRECTORY serve FILE   holds the name, or waits for it; SIGTERM moves it on
//	counter KEY_FILE DIRECTORY add -        adds one for each line of input, and prints the count
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/endpoint"
	"fernhollow.example/baton/endpoint/call"
	"fernhollow.example/baton/key"
	"fernhollow.example/baton/transport/tcp"
)

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: counter KEY_FILE DIRECTORY (serve FILE | add -)")
	}
	ctx, secret := context.Background(), must(key.Load(os.Args[1]))
	names := must(etcd.Open(etcd.Config{Endpoints: os.Args[2:3], TLS: secret.TLS()}))
	config := endpoint.Config{Directory: names, Transport: tcp.New(tcp.Config{Key: secret})}
	if os.Args[3] == "serve" {
		file := must(os.OpenFile(os.Args[4], os.O_CREATE|os.O_WRONLY|os.O_APPEND|os.O_SYNC, 0o600))
		server := must(call.Serve(ctx, "counter", config, &counter{file: file}))
		stop := make(chan os.Signal, 1)
		signal.Notify(stop, syscall.SIGTERM, os.Interrupt)
		fmt.Println("serving")
		select {
		case <-stop:
		case <-server.Endpoint().Done():
		}
		must(0, server.Move(ctx))
		return
	}
	client := call.NewClient(must(endpoint.Claim(ctx, "adder/"+rand.Text(), config)))
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		id := rand.Text()
		count, err := client.Call(ctx, "counter", id, nil)
		for errors.Is(err, call.ErrUnknown) { // a crash: the next holder finds the id in the file, or adds it
			count, err = client.Call(ctx, "counter", id, nil)
		}
		fmt.Printf("%s\n", must(count, err))
	}
}

// counter saves the ids that it has counted, for a crash. A move needs no file.
type counter struct {
	sync.Mutex
	ids  []string
	file *os.File
}

func (c *counter) Handle(_ context.Context, request call.Request) ([]byte, error) {
	c.Lock()
	defer c.Unlock()
	if !slices.Contains(c.ids, request.ID) {
		must(fmt.Fprintln(c.file, request.ID))
		c.ids = append(c.ids, request.ID)
	}
	return fmt.Append(nil, 1+slices.Index(c.ids, request.ID)), nil
}

func (c *counter) Snapshot() ([]byte, error) { return []byte(strings.Join(c.ids, "\n")), nil }

func (c *counter) Restore(state []byte) (err error) {
	if state == nil {
		state, err = os.ReadFile(c.file.Name())
	}
	c.ids = strings.Fields(string(state))
	return err
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
