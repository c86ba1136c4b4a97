package client_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"fogsum.example/fogsum/client"
)

func ExampleClient_FollowFeed() {
	c, err := client.New(client.Config{
		URLs:   []string{"https://center-0.example:7412", "https://center-1.example:7412"},
		Token:  os.Getenv("FOGSUM_TOKEN"),
		CAFile: "ca.pem",
	})
	if err != nil {
		log.Fatal(err)
	}
	for batch, err := range c.FollowFeed(context.Background(), client.FeedOptions{}) {
		if err != nil {
			log.Fatal(err)
		}
		for _, total := range batch.Totals {
			if total.Status == client.StatusPublished {
				fmt.Println(total.Neighborhood, total.Start, *total.TotalWh)
			}
		}
		fmt.Println("resume with", batch.Cursor)
	}
}
