// Counter is a service that moves between processes under load, and counts each call once.
//
//	counter KEY_FILE DIRECTORY serve FILE   holds the name, or waits for it; SIGTERM moves it on
//	counter KEY_FILE DIRECTORY add -        adds one for each line of input, and prints the count
package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"os"
	"os/signal"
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
		file := must(os.OpenFile(os.Args[4], os.O_CREATE|os.O_RDWR|os.O_APPEND|os.O_SYNC, 0o600))
		server := must(call.Serve(ctx, "counter", config, &counter{file: file, counts: map[string]int{}}))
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

// counter saves the ids that it has counted, for a crash. A replaced holder may still add to the file
// when it wakes. So an id's count comes from its first place in the file, whoever wrote it there.
type counter struct {
	sync.Mutex
	ids     []string
	counts  map[string]int
	file    *os.File
	counted int64 // bytes of the file
}

func (c *counter) Handle(_ context.Context, request call.Request) ([]byte, error) {
	c.Lock()
	defer c.Unlock()
	if c.counts[request.ID] == 0 {
		must(fmt.Fprintln(c.file, request.ID))
		must(0, c.catchUp())
	}
	return fmt.Append(nil, c.counts[request.ID]), nil
}

func (c *counter) Snapshot() ([]byte, error) { return []byte(strings.Join(c.ids, "\n")), nil }

func (c *counter) Restore(state []byte) error {
	c.count(state)
	return c.catchUp()
}

// catchUp counts the whole lines that the file has gained.
func (c *counter) catchUp() error {
	lines, err := io.ReadAll(io.NewSectionReader(c.file, c.counted, math.MaxInt64))
	lines = lines[:1+bytes.LastIndexByte(lines, '\n')]
	c.counted += int64(len(lines))
	c.count(lines)
	return err
}

func (c *counter) count(lines []byte) {
	for id := range strings.FieldsSeq(string(lines)) {
		if c.counts[id] == 0 {
			c.ids = append(c.ids, id)
			c.counts[id] = len(c.ids)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
