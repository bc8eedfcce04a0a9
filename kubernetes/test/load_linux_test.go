package test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic"
	toolscache "k8s.io/client-go/tools/cache"
	watchtools "k8s.io/client-go/tools/watch"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

var (
	podCountFlag = flag.Int("pods", 1200, "number of pods in TestLoad")
	outageFlag   = flag.Duration("outage", 0, "time for which TestLoad stops the API server")
	ratesFlag    = flag.String("rates", "100", "requests a second in the phases of TestLoad, which divide the pods equally")
)

const (
	podsPerService, podsPerNamespace, podsPerNode = 50, 500, 100
	// directInterval separates the requests that measure Septet's own latency during a phase.
	directInterval = 20 * time.Millisecond
)

// newLoadPod returns a pod with the labels, variables and probes of a typical one.
func newLoadPod(index int) *corev1.Pod {
	service := fmt.Sprint("service-", index/podsPerService)
	pod := newPod(fmt.Sprint("team-", index/podsPerNamespace), fmt.Sprint(service, "-7d4b9c8f6d-", index), service)
	maps.Copy(pod.Labels, map[string]string{"app.kubernetes.io/name": service, "app.kubernetes.io/version": "1.2.3", "pod-template-hash": service + "-7d4b9c8f6d", "pod-name": pod.Name})
	pod.Spec.NodeName = fmt.Sprint("worker-", index%max(*podCountFlag/podsPerNode, 1))
	container := &pod.Spec.Containers[0]
	for variable := range 15 {
		container.Env = append(container.Env, corev1.EnvVar{Name: fmt.Sprint("SETTING_", variable), Value: strings.Repeat("v", 40)})
	}
	container.Resources.Requests = corev1.ResourceList{corev1.ResourceCPU: resource.MustParse("100m"), corev1.ResourceMemory: resource.MustParse("128Mi")}
	container.ReadinessProbe = &corev1.Probe{ProbeHandler: corev1.ProbeHandler{Exec: &corev1.ExecAction{Command: []string{"true"}}}}
	return pod
}

// createLoadPods returns ready pods, each with a Service.
func (c *cluster) createLoadPods() []*corev1.Pod {
	for first := 0; first < *podCountFlag; first += podsPerNamespace {
		var accounts, services []string
		for index := first; index < min(first+podsPerNamespace, *podCountFlag); index += podsPerService {
			account := newLoadPod(index).Spec.ServiceAccountName
			accounts, services = append(accounts, account), append(services, formatService(account))
		}
		c.createNamespace(newLoadPod(first).Namespace, accounts...)
		c.applyManifest(newLoadPod(first).Namespace, "{apiVersion: v1, kind: List, items: ["+strings.Join(services, ", ")+"]}")
	}
	pods := make([]*corev1.Pod, *podCountFlag)
	var creations errgroup.Group
	creations.SetLimit(64)
	for index := range pods {
		creations.Go(func() error {
			pod := newLoadPod(index)
			created, err := c.kubernetes.CoreV1().Pods(pod.Namespace).Create(c.t.Context(), pod, metav1.CreateOptions{})
			if err != nil {
				return err
			}
			pods[index] = &corev1.Pod{
				ObjectMeta: metav1.ObjectMeta{Namespace: pod.Namespace, Name: pod.Name, UID: created.UID},
				Spec:       corev1.PodSpec{NodeName: pod.Spec.NodeName, ServiceAccountName: pod.Spec.ServiceAccountName, Volumes: pod.Spec.Volumes},
			}
			return c.patchPodStatus(pod, fmt.Sprintf("10.244.%d.%d", index/250%256, index%250+1), corev1.ConditionTrue)
		})
	}
	harness.Check(c.t, creations.Wait())
	return pods
}

// A latencies is safe for concurrent use.
type latencies struct {
	mutex  sync.Mutex
	values []time.Duration
}

func (l *latencies) addValue(value time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.values = append(l.values, value)
}

func (l *latencies) getMilliseconds(quantile float64) float64 {
	slices.Sort(l.values)
	return l.values[int(quantile*float64(len(l.values)-1))].Seconds() * 1000
}

func (l *latencies) String() string {
	return fmt.Sprintf("%.0f/%.0f/%.0f", l.getMilliseconds(0.5), l.getMilliseconds(0.99), l.getMilliseconds(1))
}

// runOpenLoop calls task at each multiple of interval, however long the earlier calls take, count times or until ctx ends.
func runOpenLoop(ctx context.Context, interval time.Duration, count int, task func(index int, scheduledAt time.Time) error) error {
	var tasks errgroup.Group
	for index, start := 0, time.Now(); index < count && ctx.Err() == nil; index++ {
		scheduledAt := start.Add(time.Duration(index) * interval)
		time.Sleep(time.Until(scheduledAt))
		tasks.Go(func() error { return task(index, scheduledAt) })
	}
	return tasks.Wait()
}

// checkAnswer returns an error unless request has a certificate for its pod.
func checkAnswer(request *unstructured.Unstructured) error {
	chain, _, _ := unstructured.NestedString(request.Object, "status", "certificateChain")
	uid, _, _ := unstructured.NestedString(request.Object, "spec", "podUID")
	account, _, _ := unstructured.NestedString(request.Object, "spec", "serviceAccountName")
	expected := schema.InstanceName{Service: schema.JoinService(account, request.GetNamespace()), Instance: uid}
	if leaves := parseCertificates(chain); len(leaves) != 1 || testutil.Must(client.ParseInstanceName(leaves[0])) != expected {
		return fmt.Errorf("request %s has the status %v, expected a certificate for %s", request.GetName(), request.Object["status"], expected)
	}
	return nil
}

// runPhase requests a certificate for each of pods, and returns a line of figures. Each latency is p50/p99/max in milliseconds:
// total from the scheduled creation until a watch shows the answer, answer from when that watch shows the request, and
// septet for a direct request of another host.
func (c *cluster) runPhase(requests dynamic.NamespaceableResourceInterface, pods []*corev1.Pod, rate int) string {
	ctx, cancel := context.WithTimeout(c.t.Context(), harness.Timeout+time.Duration(len(pods)/rate)*time.Second)
	defer cancel()
	version := testutil.Must(requests.List(ctx, metav1.ListOptions{Limit: 1})).GetResourceVersion()
	events := testutil.Must(watchtools.NewRetryWatcherWithContext(ctx, version, &toolscache.ListWatch{WatchFuncWithContext: requests.Watch}))
	var total, answer, direct latencies
	var scheduledTimes sync.Map
	var loops errgroup.Group
	start, publicKey := time.Now(), client.GenerateSigningKey().Public()
	loops.Go(func() error {
		return runOpenLoop(ctx, time.Second/time.Duration(rate), len(pods), func(index int, scheduledAt time.Time) error {
			scheduledTimes.Store(pods[index].Name+"-", scheduledAt)
			_, err := requests.Namespace(pods[index].Namespace).Create(c.t.Context(), c.newPodRequest(pods[index]), metav1.CreateOptions{})
			return err
		})
	})
	loops.Go(func() error {
		return runOpenLoop(ctx, directInterval, 1<<30, func(_ int, scheduledAt time.Time) error {
			name := schema.InstanceName{Service: "direct", Instance: fmt.Sprint(scheduledAt.UnixNano())}
			_, err := c.resolver.Issue(harness.NewContext(c.t), client.IssueRequest{Name: name, PublicKey: publicKey})
			direct.addValue(time.Since(scheduledAt))
			return err
		})
	})
	creationTimes := map[string]time.Time{}
	for event := range events.ResultChan() {
		request, isRequest := event.Object.(*unstructured.Unstructured)
		if isRequest && event.Type == watch.Added {
			creationTimes[request.GetName()] = time.Now()
		} else if isRequest && event.Type == watch.Modified {
			scheduledAt, _ := scheduledTimes.Load(request.GetGenerateName())
			total.addValue(time.Since(scheduledAt.(time.Time)))
			answer.addValue(time.Since(creationTimes[request.GetName()]))
			harness.Check(c.t, checkAnswer(request))
			if len(total.values) == len(pods) {
				break
			}
		}
	}
	elapsed := time.Since(start)
	cancel()
	harness.Check(c.t, loops.Wait())
	if len(total.values) < len(pods) {
		c.t.Fatalf("%d of %d requests have an answer", len(total.values), len(pods))
	}
	return fmt.Sprintf("offered=%d/s answered=%.0f/s total_ms=%v answer_ms=%v septet_ms=%v added_p99_ms=%.0f",
		rate, float64(len(pods))/elapsed.Seconds(), &total, &answer, &direct, answer.getMilliseconds(0.99)-direct.getMilliseconds(0.99))
}

// readUsage returns the peak resident memory and the processor time of process.
func (c *cluster) readUsage(process *devcluster.Process) (peakMegabytes int, processorTime time.Duration) {
	directory := fmt.Sprint("/proc/", process.PID())
	kilobytes := testutil.Must(strconv.Atoi(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindStringSubmatch(harness.ReadFile(c.t, directory+"/status"))[1]))
	for _, ticks := range strings.Fields(harness.ReadFile(c.t, directory+"/stat"))[13:15] {
		processorTime += time.Duration(testutil.Must(strconv.Atoi(ticks))) * 10 * time.Millisecond
	}
	return kilobytes * 1024 / 1e6, processorTime
}

// TestLoad is also the benchmark of docs/kubernetes.md. It asserts the answers, and only prints the figures.
func TestLoad(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := startCluster(t, devcluster.Options{})
	c.installWithoutPods()
	leader := c.startController(1)
	c.waitForMetric(1, "septet_kubernetes_leader 1")
	pods, requests := c.createLoadPods(), c.getPodRequests()
	lastPod := pods[len(pods)-1]
	lastQuery := client.Query{Service: schema.JoinService(lastPod.Spec.ServiceAccountName, lastPod.Namespace), Instance: string(lastPod.UID)}
	lastAddress := fmt.Sprintf("10.244.%d.%d:8443", (len(pods)-1)/250%256, (len(pods)-1)%250+1)
	c.waitForAddresses(lastQuery, lastAddress)

	var figures []string
	rates := strings.Split(*ratesFlag, ",")
	for index, rate := range rates {
		phasePods := pods[index*len(pods)/len(rates) : (index+1)*len(pods)/len(rates)]
		_, before := c.readUsage(leader)
		line := c.runPhase(requests, phasePods, testutil.Must(strconv.Atoi(rate)))
		_, after := c.readUsage(leader)
		figures = append(figures, fmt.Sprintf("%s controller_us=%d", line, (after-before).Microseconds()/int64(len(phasePods))))
	}
	measureRemoval := func() time.Duration {
		unreadyAt := time.Now()
		harness.Check(t, c.patchPodStatus(lastPod, strings.TrimSuffix(lastAddress, ":8443"), corev1.ConditionFalse))
		c.waitForAddresses(lastQuery)
		return time.Since(unreadyAt)
	}
	removalTime := measureRemoval()
	harness.Check(t, c.patchPodStatus(lastPod, strings.TrimSuffix(lastAddress, ":8443"), corev1.ConditionTrue))
	c.waitForAddresses(lastQuery, lastAddress)
	peakBeforeOutage, _ := c.readUsage(leader)
	c.restartAPIServer(*outageFlag)
	removalTimeAfterOutage := measureRemoval()

	// The standby lists in pages, as with an API server that cannot stream a list.
	standby := c.startController(2, "KUBE_FEATURE_WatchListClient=false")
	leaderPeak, _ := c.readUsage(leader)
	sizeBefore, killedAt := testutil.Must(c.resolver.GetHead(harness.NewContext(t))).Size, time.Now()
	leader.Kill()
	c.waitForCondition(c.requestPodCertificate(lastPod), issuedCondition)
	failoverTime := time.Since(killedAt)
	c.waitForMetric(2, fmt.Sprint("septet_kubernetes_instances ", len(pods)))
	// The successor extends at most the leases of two slots, and each entry may have a seal.
	entryCount := testutil.Must(c.resolver.GetHead(harness.NewContext(t))).Size - sizeBefore
	if entryCount > int64(len(pods)/10) {
		t.Errorf("the failover has logged %d entries for %d pods", entryCount, len(pods))
	}
	standbyPeak, _ := c.readUsage(standby)
	t.Logf("pods=%d\n%s\nleader_peak_mb=%d with_outage_mb=%d successor_peak_mb=%d removal_s=%.1f after_outage_s=%.1f failover_s=%.1f failover_entries=%d",
		len(pods), strings.Join(figures, "\n"), peakBeforeOutage, leaderPeak, standbyPeak, removalTime.Seconds(), removalTimeAfterOutage.Seconds(), failoverTime.Seconds(), entryCount)
}
