package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/larkfeed/freshet/client"
)

func ExampleEncode() {
	value := client.Encode(nil, client.FP16, []float32{0.5, -2, 0.1})
	fmt.Println(len(value), "bytes:", client.Decode(nil, client.FP16, value))
	// Output: 6 bytes: [0.5 -2 0.099975586]
}

func ExampleGrid_Encode() {
	grid := client.Grid{Step: 0.125}
	value := grid.Encode(nil, client.FP16, 7, []float32{0.51, -2.1, -0.01})
	fmt.Println(client.Decode(nil, client.FP16, value))
	// Output: [0.5 -2.125 0]
}

func ExamplePublisher() {
	ctx := context.Background()
	asTrainer, err := client.TLS("certs/trainer")
	if err != nil {
		log.Fatal(err)
	}
	publisher, err := client.NewPublisher(ctx, []string{"10.0.0.1:7400", "10.0.0.2:7400"}, "trainer-0", asTrainer)
	if err != nil {
		log.Fatal(err)
	}
	defer publisher.Close()

	batch := client.Batch{Table: "users", Deletes: []uint64{13}}
	for id, weights := range map[uint64][]float32{7: make([]float32, 128), 42: make([]float32, 128)} {
		batch.IDs = append(batch.IDs, id)
		batch.Values = client.Encode(batch.Values, client.FP16, weights)
	}
	versions, err := publisher.Publish(ctx, batch)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("on two disks, at versions", versions)
}

func ExampleReader() {
	ctx := context.Background()
	reader, err := client.NewReader(ctx, []string{"10.0.0.1:7401", "10.0.0.2:7401"})
	if err != nil {
		log.Fatal(err)
	}
	defer reader.Close()

	rows, err := reader.Lookup(ctx, "users", []uint64{7, 13, 42})
	if refusal, ok := errors.AsType[*client.NotReadyError](err); ok {
		log.Fatalf("send this request to another region: %v", refusal)
	} else if err != nil {
		log.Fatal(err)
	}
	for i, id := range rows.IDs {
		if rows.Found[i] {
			fmt.Println(id, rows.Versions[i], client.Decode(nil, rows.Table.Format, rows.Value(i)))
		}
	}
}

func ExampleHost_Scan() {
	ctx := context.Background()
	host, err := client.DialHost(ctx, "10.1.0.10:7400")
	if err != nil {
		log.Fatal(err)
	}
	defer host.Close()

	count := 0
	for page, err := range host.Scan(ctx, "users") {
		if err != nil {
			log.Fatal(err)
		}
		count += len(page.IDs)
	}
	fmt.Println(host.Name(), "holds", count, "users")
}
