package client_test

import (
	"context"
	"fmt"
	"log"

	"fernhollow.example/baton/client"
)

func Example() {
	c, err := client.New(client.Config{URLs: []string{"http://127.0.0.1:8080", "http://127.0.0.1:8081"}})
	if err != nil {
		log.Fatal(err)
	}
	stream, err := c.Generate(context.Background(), client.Request{Model: "fake", Prompt: "Hello", MaxTokens: 100})
	if err != nil {
		log.Fatal(err) // a *client.Refusal says when to try again
	}
	defer stream.Close()
	for stream.Next() {
		fmt.Print(stream.Text())
	}
	if err := stream.Err(); err != nil {
		log.Print(err)
	}
}
