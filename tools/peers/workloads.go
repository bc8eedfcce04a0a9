package main

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"os"

	"github.com/spiffe/go-spiffe/v2/workloadapi"
	acmeclient "golang.org/x/crypto/acme"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/acme"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
)

// An agentInterface is one way in which workloads get their certificates from an agent.
type agentInterface struct {
	configureHost func(w workload, host *config.Host) error
	// fetchCertificates, unless nil, runs once the agent is ready.
	fetchCertificates func(w workload, ctx context.Context, host *config.Host) error
}

var agentInterfaces = map[string]agentInterface{
	"agent":        {configureHost: workload.configureFiles},
	"workload-api": {workload.configureWorkloadAPI, workload.fetchSVIDs},
	"acme":         {workload.configureACME, workload.orderCertificates},
}

func (w workload) configureFiles(host *config.Host) error {
	if w.instanceCount <= maxHostSize {
		for index := range host.Services {
			host.Services[index].Files = &config.Files{Directory: w.getOutputDirectory(index)}
		}
	}
	return nil
}

func (w workload) configureWorkloadAPI(host *config.Host) error {
	host.Agent.WorkloadSocket = w.cluster.Path("workload.sock")
	for index := range host.Services {
		host.Services[index].Workload = &config.Workload{User: fmt.Sprint(os.Geteuid())}
	}
	return nil
}

// fetchSVIDs gets all certificates in one response, since this process is the only caller.
func (w workload) fetchSVIDs(ctx context.Context, host *config.Host) error {
	svids, err := workloadapi.FetchX509SVIDs(ctx, workloadapi.WithAddr("unix://"+host.Agent.WorkloadSocket))
	if err == nil && len(svids) != w.instanceCount {
		return fmt.Errorf("got %d SVIDs, expected %d", len(svids), w.instanceCount)
	}
	return err
}

func (w workload) configureACME(host *config.Host) error {
	host.Agent.ACMEListen = w.acmeAddress
	settings := &config.ACME{KeyFile: w.cluster.Path("acme.key")}
	for index := range host.Services {
		host.Services[index].ACME = settings
	}
	return os.WriteFile(settings.KeyFile, base64.RawURLEncoding.AppendEncode(nil, []byte(rand.Text()+rand.Text())), 0o600)
}

// orderCertificates runs a new ACME client for each instance.
func (w workload) orderCertificates(ctx context.Context, host *config.Host) error {
	_, err := drainBacklog(ctx, w.instanceCount, concurrentProgramCount, func(ctx context.Context, _, index int) error {
		return orderCertificate(ctx, "http://"+host.Agent.ACMEListen+"/directory", &host.Services[index])
	})
	return err
}

func orderCertificate(ctx context.Context, directoryURL string, service *config.Service) error {
	bindingKey, bindingErr := service.ACME.LoadKey()
	accountKey, accountErr := client.GenerateKey("p256")
	leafKey, leafErr := client.GenerateKey(service.KeyType)
	if err := errors.Join(bindingErr, accountErr, leafErr); err != nil {
		return err
	}
	account := &acmeclient.Client{Key: accountKey, DirectoryURL: directoryURL}
	binding := &acmeclient.ExternalAccountBinding{KID: acme.FormatKeyID(service.InstanceName()), Key: bindingKey}
	if _, err := account.Register(ctx, &acmeclient.Account{ExternalAccountBinding: binding}, acmeclient.AcceptTOS); err != nil {
		return err
	}
	dnsName := service.Name + ".svc." + devcluster.Domain
	order, orderErr := account.AuthorizeOrder(ctx, acmeclient.DomainIDs(dnsName))
	csr, csrErr := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: []string{dnsName}}, leafKey)
	if err := errors.Join(orderErr, csrErr); err != nil {
		return err
	}
	_, _, err := account.CreateOrderCert(ctx, order.FinalizeURL, csr, true)
	return err
}
