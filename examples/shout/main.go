// Shout uses package endpoint alone, for a service that is no pipeline. A primary and a spare both
// claim the name "shout". A client knows only that name, and carries on when the primary crashes.
//
// All three share one process here. With directory/etcd they could be on three machines.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/endpoint"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	err := run(ctx, endpoint.Config{Directory: memory.New(0)})
	cancel()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, config endpoint.Config) error {
	primary, err := endpoint.Claim(ctx, "shout", config)
	if err != nil {
		return err
	}
	go serve(ctx, primary, "primary")
	go func() {
		// Claim waits for as long as the primary keeps its lease.
		if spare, err := endpoint.Claim(ctx, "shout", config); err == nil {
			serve(ctx, spare, "spare")
		}
	}()

	self, err := endpoint.Claim(ctx, "client", config)
	if err != nil {
		return err
	}
	defer self.Release(ctx)
	c := client{self: self}
	for i, word := range []string{"one", "two", "three", "four"} {
		if i == 2 {
			primary.Close() // like a crash
		}
		reply, err := c.ask(ctx, []byte(word))
		if err != nil {
			return err
		}
		fmt.Printf("%s\n", reply)
	}
	return nil
}

// serve answers each message in capitals, until ctx ends or the name is lost.
func serve(ctx context.Context, self *endpoint.Endpoint, signature string) {
	defer self.Close()
	for {
		link, err := self.Accept(ctx)
		if err != nil {
			return
		}
		go func() {
			defer link.Close()
			for {
				message, err := link.Receive(ctx)
				if err != nil || link.Send(ctx, fmt.Appendf(nil, "%s from the %s", bytes.ToUpper(message), signature)) != nil {
					return
				}
			}
		}()
	}
}

type client struct {
	self *endpoint.Endpoint
	link *endpoint.Link // to the present holder, or nil
}

// ask repeats a request to each holder of the name until one answers. A holder may have acted on it
// before it died, so requests must be safe to repeat. But no answer comes from a replaced holder.
func (c *client) ask(ctx context.Context, request []byte) (reply []byte, err error) {
	for {
		if c.link == nil {
			if c.link, err = c.self.Dial(ctx, "shout"); err != nil {
				return nil, err
			}
		}
		if err = c.link.Send(ctx, request); err == nil {
			reply, err = c.link.Receive(ctx)
		}
		if err == nil {
			return reply, nil
		}
		c.link.Close()
		c.link = nil
		if !errors.Is(err, endpoint.ErrFenced) {
			return nil, err
		}
	}
}
