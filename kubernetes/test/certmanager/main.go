// Command certmanager runs cert-manager's own controllers and its webhook, in the directory of a test's cluster. It writes
// the webhook's URL to the file webhook.url.
//
// The module github.com/cert-manager/cert-manager has no main package. This one is a module of its own, because
// cert-manager needs other versions of the Kubernetes libraries than the controller.
package main

import (
	"context"
	"log"
	"os"
	"testing"
	"time"

	"github.com/cert-manager/cert-manager/pkg/controller"
	_ "github.com/cert-manager/cert-manager/pkg/controller/certificaterequests/approver"
	_ "github.com/cert-manager/cert-manager/pkg/controller/certificates/issuing"
	_ "github.com/cert-manager/cert-manager/pkg/controller/certificates/keymanager"
	_ "github.com/cert-manager/cert-manager/pkg/controller/certificates/readiness"
	_ "github.com/cert-manager/cert-manager/pkg/controller/certificates/requestmanager"
	_ "github.com/cert-manager/cert-manager/pkg/controller/certificates/trigger"
	webhook "github.com/cert-manager/cert-manager/test/webhook"
)

// The module exports its webhook only through a helper that needs a *testing.T.
func main() {
	testing.Main(func(_, _ string) (bool, error) { return true, nil }, []testing.InternalTest{{Name: "CertManager", F: func(t *testing.T) {
		server, _ := webhook.StartWebhookServer(t, []string{"--kubeconfig=admin.kubeconfig", "--tls-cert-file=admin.pem", "--tls-private-key-file=admin.key"})
		if err := os.WriteFile("webhook.url", []byte(server.URL), 0o644); err != nil {
			log.Fatal(err)
		}
		runControllers()
	}}}, nil, nil)
}

func runControllers() {
	const workerCount = 2
	ctx := context.Background()
	factory, err := controller.NewContextFactory(ctx, controller.ContextOptions{
		Kubeconfig: "cert-manager.kubeconfig",
		CertificateOptions: controller.CertificateOptions{
			CertificateRequestMinimumBackoffDuration: time.Hour,
			CertificateRequestMaximumBackoffDuration: 32 * time.Hour,
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	for name, construct := range controller.Known() {
		instance, err := construct(factory)
		if err != nil {
			log.Fatalf("construct controller %s: %v", name, err)
		}
		go func() { log.Fatalf("controller %s has ended: %v", name, instance.Run(workerCount, ctx)) }()
	}
	root, err := factory.Build()
	if err != nil {
		log.Fatal(err)
	}
	root.SharedInformerFactory.Start(ctx.Done())
	root.KubeSharedInformerFactory.Start(ctx.Done())
	select {}
}
