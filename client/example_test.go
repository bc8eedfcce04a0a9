package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/client/hostconfig"
	"github.com/lomafreight/septet/schema"
)

func Example() {
	config, err := hostconfig.Load("")
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.New(config)
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 9*time.Second)
	defer cancel()

	certificate, err := c.Issue(ctx, client.IssueRequest{
		Name:      schema.InstanceName{Service: "billing", Instance: "a1"},
		PublicKey: client.GenerateSigningKey().Public(),
		Address:   "10.1.2.3:8443",
	})
	if rejected, ok := errors.AsType[*client.RejectedError](err); ok {
		fmt.Println("the request is not allowed:", rejected.Refusal.Reason)
		return
	} else if err != nil {
		fmt.Println("try again later:", err)
		return
	}
	fmt.Println("logged at index", certificate.Receipt.Index)

	answer, err := c.Lookup(ctx, "billing")
	fmt.Println(answer.Endpoints, err)
}
