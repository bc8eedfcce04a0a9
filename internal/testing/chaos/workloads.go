package chaos

import (
	"cmp"
	"context"
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"
	"github.com/spiffe/go-spiffe/v2/proto/spiffe/workload"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/history"
)

const (
	// agentCallTimeout covers a request behind lying relays.
	agentCallTimeout = 20 * time.Second
	presenceInterval = 2 * time.Second
	// audienceCount stays below the limit of unexpired JWTs of an instance.
	audienceCount = 24
)

// watchedServices has services of the recorders, of the agents' configurations, of jobs and of Consul's API, and an absent one.
var watchedServices = []string{"record-0", "record-1", "record-4", "record-7", "shop.prod", "short", "browser", jobService, consulService, "absent"}

// A workloadRecorder calls an agent as unmodified workloads do, without any of Septet's client code.
type workloadRecorder struct {
	*agentHost
	writer *history.Writer
}

// recordWorkloads runs until ctx ends.
func (w *workloadRecorder) recordWorkloads(ctx context.Context, seed uint64) {
	var group sync.WaitGroup
	defer group.Wait()
	random := rand.New(rand.NewPCG(seed, uint64(2+w.index)))
	for _, load := range []struct {
		rate float64
		call func(context.Context, *rand.Rand)
	}{{50, w.recordDNSQuery}, {10, w.recordConsulRead}, {8, w.recordConfiguredFiles}, {2, w.recordX509SVID}, {2, w.recordJWT}, {0.25, w.recordJob}, {0.1, w.recordConsulRegistration}} {
		stream := rand.New(rand.NewPCG(random.Uint64(), 0))
		group.Go(func() { runOpenLoop(ctx, load.rate, stream, load.call) })
	}
	for start := history.Now(); sleep(ctx, presenceInterval) == nil; start = history.Now() {
		for _, i := range w.configured {
			w.recordPresence(history.KindPresent, i, start)
		}
	}
}

// recordPresence records that the endpoint of i must have been present or absent from start until now.
func (w *workloadRecorder) recordPresence(kind history.Kind, i instance, start history.Time) {
	if now := history.Now(); start < now {
		w.writer.Append(&history.Event{Kind: kind, Service: i.service, Address: i.address, Start: start, End: now})
	}
}

// recordCall times call, appends event unless the end of ctx has cancelled the call, and reports whether it succeeded.
func (w *workloadRecorder) recordCall(ctx context.Context, event *history.Event, call func(context.Context) error) bool {
	callCtx, cancel := context.WithTimeout(ctx, agentCallTimeout)
	defer cancel()
	event.Start = history.Now()
	err := call(callCtx)
	if event.End = history.Now(); err != nil {
		event.Error = err.Error()
	}
	if err == nil || ctx.Err() == nil {
		w.writer.Append(event)
	}
	return err == nil
}

func (w *workloadRecorder) recordDNSQuery(ctx context.Context, random *rand.Rand) {
	event := &history.Event{Kind: history.KindDNS, Service: drawElement(random, watchedServices...), Endpoints: map[string]string{}}
	zone := ".svc."
	if strings.Contains(event.Service, ".") {
		zone = ".ns."
	}
	query := new(dns.Msg).SetQuestion(event.Service+zone+devcluster.Domain+".", dns.TypeSRV).SetEdns0(1232, false)
	w.recordCall(ctx, event, func(ctx context.Context) error {
		// Over UDP a large response would lose its addresses.
		network := "tcp"
		if !strings.HasPrefix(event.Service, "record-") && event.Service != jobService {
			network = "udp"
		}
		response, _, err := (&dns.Client{Net: network, Timeout: agentCallTimeout}).ExchangeContext(ctx, query, w.getDNSAddress())
		if err != nil {
			return err
		}
		if response.Rcode != dns.RcodeSuccess && response.Rcode != dns.RcodeNameError {
			return fmt.Errorf("%s: %v", dns.RcodeToString[response.Rcode], response.IsEdns0())
		}
		addresses := map[string]string{}
		for _, record := range append(response.Ns, response.Extra...) {
			switch record := record.(type) {
			case *dns.A:
				addresses[record.Hdr.Name], event.TTL = record.A.String(), max(event.TTL, time.Duration(record.Hdr.Ttl)*time.Second)
			case *dns.SOA:
				event.TTL = max(event.TTL, time.Duration(min(record.Hdr.Ttl, record.Minttl))*time.Second)
			}
		}
		for _, record := range response.Answer {
			if record, isSRV := record.(*dns.SRV); isSRV {
				id, _, _ := strings.Cut(record.Target, ".")
				event.Endpoints[id] = net.JoinHostPort(addresses[record.Target], strconv.Itoa(int(record.Port)))
			}
			event.TTL = max(event.TTL, time.Duration(record.Header().Ttl)*time.Second)
		}
		return nil
	})
}

func (w *workloadRecorder) recordConfiguredFiles(ctx context.Context, random *rand.Rand) {
	i := drawElement(random, w.configured...)
	event := i.newEvent(history.KindCredential)
	w.recordCall(ctx, event, func(context.Context) error { return readCredentialFiles(w.Path(w.name, i.service), event) })
}

// readCredentialFiles resolves `current` once, as docs/agent.md says, and stores the files in event.
func readCredentialFiles(directory string, event *history.Event) error {
	current, err := filepath.EvalSymlinks(filepath.Join(directory, "current"))
	if err != nil {
		return err
	}
	var certificate, key []byte
	for name, content := range map[string]*[]byte{"cert.pem": &certificate, "key.pem": &key, "bundle.pem": &event.Roots, "crl.pem": &event.CRL, "receipt.tlog-proof": &event.Data} {
		if *content, err = os.ReadFile(filepath.Join(current, name)); err != nil {
			return err
		}
	}
	certificateBlock, _ := pem.Decode(certificate)
	keyBlock, _ := pem.Decode(key)
	if certificateBlock == nil || keyBlock == nil || len(event.Data) == 0 {
		return fmt.Errorf("%s has an empty or invalid file", current)
	}
	event.Certificate = certificateBlock.Bytes
	event.PublicKeyInfo, err = getPublicKeyInfo(keyBlock.Bytes)
	return err
}

func getPublicKeyInfo(privateKey []byte) ([]byte, error) {
	key, err := x509.ParsePKCS8PrivateKey(privateKey)
	signer, isSigner := key.(crypto.Signer)
	if !isSigner {
		return nil, cmp.Or(err, errors.New("the private key cannot sign"))
	}
	return x509.MarshalPKIXPublicKey(signer.Public())
}

func (w *workloadRecorder) recordWorkloadAPICall(ctx context.Context, event *history.Event, call func(context.Context, workload.SpiffeWorkloadAPIClient) error) {
	w.recordCall(ctx, event, func(ctx context.Context) error {
		connection, err := grpc.NewClient("unix://"+w.getSocket("workload"), grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			return err
		}
		defer connection.Close()
		return call(metadata.AppendToOutgoingContext(ctx, "workload.spiffe.io", "true"), workload.NewSpiffeWorkloadAPIClient(connection))
	})
}

func (w *workloadRecorder) recordX509SVID(ctx context.Context, _ *rand.Rand) {
	event := w.configured[0].newEvent(history.KindCredential)
	w.recordWorkloadAPICall(ctx, event, func(ctx context.Context, api workload.SpiffeWorkloadAPIClient) error {
		stream, err := api.FetchX509SVID(ctx, &workload.X509SVIDRequest{})
		if err != nil {
			return err
		}
		response, err := stream.Recv()
		if err != nil || len(response.Svids) != 1 {
			return cmp.Or(err, fmt.Errorf("%d SVIDs, expected 1", len(response.GetSvids())))
		}
		svid := response.Svids[0]
		roots, rootsErr := x509.ParseCertificates(svid.Bundle)
		for _, root := range roots {
			event.Roots = append(event.Roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Raw})...)
		}
		for _, list := range response.Crl {
			event.CRL = append(event.CRL, pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: list})...)
		}
		event.Certificate = svid.X509Svid
		event.PublicKeyInfo, err = getPublicKeyInfo(svid.X509SvidKey)
		return errors.Join(rootsErr, err)
	})
}

func (w *workloadRecorder) recordJWT(ctx context.Context, random *rand.Rand) {
	event := &history.Event{Kind: history.KindJWT, Service: w.configured[0].service, Audience: fmt.Sprint("audience-", drawSkewed(random, audienceCount))}
	w.recordWorkloadAPICall(ctx, event, func(ctx context.Context, api workload.SpiffeWorkloadAPIClient) error {
		response, err := api.FetchJWTSVID(ctx, &workload.JWTSVIDRequest{Audience: []string{event.Audience}})
		if err != nil || len(response.Svids) != 1 {
			return cmp.Or(err, fmt.Errorf("%d JWT-SVIDs, expected 1", len(response.GetSvids())))
		}
		stream, err := api.FetchJWTBundles(ctx, &workload.JWTBundlesRequest{})
		if err != nil {
			return err
		}
		bundles, err := stream.Recv()
		event.Text, event.Data = response.Svids[0].Svid, bundles.GetBundles()["spiffe://"+devcluster.Domain]
		return err
	})
}
