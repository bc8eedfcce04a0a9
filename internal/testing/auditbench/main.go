// Command auditbench builds the log of a fleet with the production state machine, and serves it
// until it is interrupted, so that `septet audit` can be timed on it.
package main

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

const (
	instancesPerHost = 4
	// roundLength requests, for distinct instances, are signed together.
	roundLength = 4000
	// requestInterval gives 15 certificates a second.
	requestInterval = time.Second / 15
)

func main() {
	path := flag.String("directory", "", "empty directory for the log")
	address := flag.String("listen", "127.0.0.1:7701", "listen address")
	instanceCount := flag.Int("instances", 160_000, "number of instances, a multiple of 4,000")
	size := flag.Int64("size", 2_000_000, "number of entries")
	batchLength := flag.Int("batch", 1, "certificates per seal")
	flag.Parse()
	directory, err := disk.MakeDirectory(*path)
	if err != nil {
		log.Fatal(err)
	}
	fleet := audittest.NewLog(directory, schema.DefaultParameters(6*time.Hour))
	issueCertificates(fleet, enrollHosts(fleet, *instanceCount/instancesPerHost), *size, *batchLength)
	fmt.Printf("septet audit --once --skip-members --log %s --genesis-hash %s\n", *address, fleet.GenesisHash())
	server := &http.Server{Addr: *address, Handler: fleet.NewHandler(), ReadHeaderTimeout: time.Minute}
	log.Fatal(server.ListenAndServe())
}

func enrollHosts(fleet *audittest.Log, count int) (keys []ed25519.PrivateKey) {
	var requests []*schema.Request
	for number := range count {
		name := fmt.Sprint("host-", number)
		keys, requests = append(keys, verifytest.DeriveKey(name)), append(requests, fleet.SignEnroll(name))
	}
	for batch := range slices.Chunk(requests, 1000) {
		fleet.Execute(batch...)
	}
	fleet.Publish()
	return keys
}

// issueCertificates renews the instances in one random order, again and again.
func issueCertificates(fleet *audittest.Log, hostKeys []ed25519.PrivateKey, size int64, batchLength int) {
	order := rand.New(rand.NewPCG(1, 0)).Perm(len(hostKeys) * instancesPerHost)
	for {
		for numbers := range slices.Chunk(order, roundLength) {
			if fleet.Store.Size() >= size {
				return
			}
			fleet.RenewMembers()
			for batch := range slices.Chunk(signRequests(fleet, hostKeys, numbers), batchLength) {
				fleet.Time += schema.Timestamp((time.Duration(len(batch)) * requestInterval).Milliseconds())
				fleet.Execute(batch...)
			}
			fleet.Publish()
		}
	}
}

func signRequests(fleet *audittest.Log, hostKeys []ed25519.PrivateKey, numbers []int) []*schema.Request {
	requests, sign, workerCount := make([]*schema.Request, len(numbers)), fleet.NewSigner(), runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for i := worker; i < len(numbers); i += workerCount {
				n := numbers[i]
				issue := audittest.NewIssue(fmt.Sprint("service-", n%len(hostKeys)), fmt.Sprint("instance-", n), fmt.Sprintf("10.%d.%d.%d:8443", n>>16, n>>8&255, n&255))
				requests[i] = sign(hostKeys[n/instancesPerHost], issue)
			}
		})
	}
	workers.Wait()
	return requests
}
