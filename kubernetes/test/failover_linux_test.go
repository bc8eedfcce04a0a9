package test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/client-go/rest"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

// A watchProxy is an API server that can delay the events of the watches that are open, as a client's backoff after an outage does.
type watchProxy struct {
	mutex sync.Mutex
	// gate blocks, while it is locked, the responses that have begun with it.
	gate *sync.RWMutex
}

type gatedWriter struct {
	http.ResponseWriter
	gate *sync.RWMutex
}

func (w gatedWriter) Write(data []byte) (int, error) {
	w.gate.RLock()
	defer w.gate.RUnlock()
	return w.ResponseWriter.Write(data)
}

func (w gatedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// startWatchProxy puts the proxy in the controller's kubeconfig, for the controllers that start later.
func (c *cluster) startWatchProxy() *watchProxy {
	config, p := c.loadKubeconfig("septet-controller"), &watchProxy{gate: new(sync.RWMutex)}
	reverse := httputil.NewSingleHostReverseProxy(testutil.Must(url.Parse(config.Host)))
	reverse.Transport, reverse.FlushInterval = testutil.Must(rest.TransportFor(config)), -1
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if p.mutex.Lock(); request.URL.Query().Has("watch") {
			response = gatedWriter{response, p.gate}
		}
		p.mutex.Unlock()
		reverse.ServeHTTP(response, request)
	}))
	c.t.Cleanup(server.CloseClientConnections)
	c.requireShell(`export KUBECONFIG=septet-controller.kubeconfig
		kubectl config set-cluster proxy --server ` + server.URL + ` && kubectl config set-context test --cluster proxy`)
	return p
}

func (p *watchProxy) pauseWatches() (resume func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	paused := p.gate
	paused.Lock()
	p.gate = new(sync.RWMutex)
	return sync.OnceFunc(paused.Unlock)
}

func TestSuccessorWithOutdatedWatchesWithdrawsNoEndpoint(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	// adoptionGracePeriod exceeds the time for which a successor keeps the instances that it has not declared.
	const adoptionGracePeriod = 10 * time.Second
	c := startCluster(t, devcluster.Options{})
	c.installWithoutPods()
	c.createNamespace("retail", "shop")
	c.applyManifest("retail", formatService("shop"))
	starting, ending := c.createPod(newPod("retail", "starting", "shop")), c.createReadyPod(newPod("retail", "ending", "shop"), "10.244.0.3")
	leader := c.startController(1)
	c.waitForMetric(1, "septet_kubernetes_leader 1")
	proxy := c.startWatchProxy()
	c.startController(2)

	resumeWatches := proxy.pauseWatches()
	defer resumeWatches()
	harness.Check(t, c.patchPodStatus(starting, "10.244.0.1", corev1.ConditionTrue))
	harness.Check(t, c.patchPodStatus(ending, "10.244.0.3", corev1.ConditionFalse))
	created := c.createReadyPod(newPod("retail", "created", "shop"), "10.244.0.2")
	stopWatch := c.forbidWithdrawal(shopQuery.Service, "10.244.0.1:8443", "10.244.0.2:8443")
	harness.Check(t, leader.Stop())
	c.waitForMetric(2, "septet_kubernetes_leader 1")
	request := c.requestPodCertificate(created)
	time.Sleep(adoptionGracePeriod)
	if result := c.runShell("septet name lookup shop.retail").Expect(0); result.Match(0, "10.244.0.3") == nil {
		t.Errorf("the successor has registered an unready pod again:\n%s", result.Stdout)
	}
	resumeWatches()
	c.waitForCondition(request, issuedCondition)
	stopWatch()
}

// startTCPProxy puts a proxy in the controller's kubeconfig, for the controllers that start later. After silenceConnections,
// the connections that were open carry no byte and are never closed, as if their API server's machine were lost.
func (c *cluster) startTCPProxy() (silenceConnections func()) {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	server := testutil.Must(url.Parse(c.loadKubeconfig("septet-controller").Host))
	var generation atomic.Int32
	copyBytes := func(target, source net.Conn, ownGeneration int32) {
		buffer := make([]byte, 1<<16)
		for {
			length, err := source.Read(buffer)
			if err != nil {
				return
			}
			if generation.Load() == ownGeneration {
				_, _ = target.Write(buffer[:length]) // The other direction ends with the error.
			}
		}
	}
	go func() {
		for {
			accepted := testutil.Must(listener.Accept())
			dialed := testutil.Must(net.Dial("tcp", server.Host))
			c.t.Cleanup(func() { _ = errors.Join(accepted.Close(), dialed.Close()) })
			go copyBytes(dialed, accepted, generation.Load())
			go copyBytes(accepted, dialed, generation.Load())
		}
	}()
	c.requireShell(fmt.Sprintf(`export KUBECONFIG=septet-controller.kubeconfig
		kubectl config set-cluster proxy --server https://%s --tls-server-name %s --certificate-authority ca.pem
		kubectl config set-context test --cluster proxy`, listener.Addr(), server.Hostname()))
	return func() { generation.Add(1) }
}

// requireProgressAfterFault checks that a ready pod stays and gets a certificate, and that a deleted one leaves.
func (c *cluster) requireProgressAfterFault(injectFault func()) {
	c.createNamespace("retail", "shop")
	c.applyManifest("retail", formatService("shop"))
	staying := c.createReadyPod(newPod("retail", "staying", "shop"), "10.244.0.1")
	stopWatch := c.forbidWithdrawal(shopQuery.Service, "10.244.0.1:8443")
	c.createReadyPod(newPod("retail", "deleted", "shop"), "10.244.0.2")
	c.waitForAddresses(shopQuery, "10.1.0.1:1", "10.244.0.1:8443", "10.244.0.2:8443")

	injectFault()
	c.requireShell("kubectl -n retail delete pod deleted --force")
	c.waitForCondition(c.requestPodCertificate(staying), issuedCondition)
	c.waitForAddresses(shopQuery, "10.1.0.1:1", "10.244.0.1:8443")
	stopWatch()
}

func TestLossOfTheLeaderAndItsAPIServerWithdrawsNoEndpoint(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := startCluster(t, devcluster.Options{})
	c.installWithoutPods()
	silenceConnections := c.startTCPProxy()
	leader := c.startController(1)
	c.waitForMetric(1, "septet_kubernetes_leader 1")
	c.startController(2)
	c.requireProgressAfterFault(func() {
		leader.Kill()
		silenceConnections()
	})
}

type connectionGateKey struct{}

// startHTTP2Proxy puts a proxy in the controller's kubeconfig, for the controllers that start later. Until resume, the connections
// that are open at stallConnections answer pings and no request, as if their API server had lost etcd.
func (c *cluster) startHTTP2Proxy() (stallConnections func() (resume func())) {
	config, p := c.loadKubeconfig("septet-controller"), &watchProxy{gate: new(sync.RWMutex)}
	reverse := httputil.NewSingleHostReverseProxy(testutil.Must(url.Parse(config.Host)))
	reverse.Transport, reverse.FlushInterval = testutil.Must(rest.TransportFor(config)), -1
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		reverse.ServeHTTP(gatedWriter{response, request.Context().Value(connectionGateKey{}).(*sync.RWMutex)}, request)
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return context.WithValue(ctx, connectionGateKey{}, p.gate)
	}
	server.EnableHTTP2 = true
	server.StartTLS()
	c.t.Cleanup(server.CloseClientConnections)
	c.requireShell(`export KUBECONFIG=septet-controller.kubeconfig
		kubectl config set-cluster proxy --insecure-skip-tls-verify --server ` + server.URL + ` && kubectl config set-context test --cluster proxy`)
	return p.pauseWatches
}

func TestControllerLeavesAnAPIServerThatAnswersOnlyPings(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := startCluster(t, devcluster.Options{})
	c.installWithoutPods()
	stallConnections := c.startHTTP2Proxy()
	c.startController(1)
	c.requireProgressAfterFault(func() { t.Cleanup(stallConnections()) })
}
