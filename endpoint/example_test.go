package endpoint_test

import (
	"context"
	"errors"
	"fmt"

	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/endpoint"
)

// A name moves to another holder. The link to the old one is fenced, and a new dial finds the new one.
func Example() {
	check := func(err error) {
		if err != nil {
			panic(err)
		}
	}
	ctx := context.Background()
	config := endpoint.Config{Directory: memory.New(0)}
	client, err := endpoint.Claim(ctx, "client", config)
	check(err)
	defer client.Close()

	for _, greeting := range []string{"first holder", "second holder"} {
		holder, err := endpoint.Claim(ctx, "printer", config)
		check(err)
		link, err := client.Dial(ctx, "printer")
		check(err)
		check(link.Send(ctx, []byte("hello, "+greeting)))

		accepted, err := holder.Accept(ctx)
		check(err)
		message, err := accepted.Receive(ctx)
		check(err)
		fmt.Printf("%s says: %s\n", accepted.PeerName(), message)

		holder.Release(ctx)
		_, err = link.Receive(ctx)
		fmt.Println("fenced:", errors.Is(err, endpoint.ErrFenced))
		link.Close()
	}
	// Output:
	// client says: hello, first holder
	// fenced: true
	// client says: hello, second holder
	// fenced: true
}
