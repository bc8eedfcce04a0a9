package pods

import (
	"fmt"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/intstr"

	"github.com/lomafreight/septet/kubernetes/internal/instances"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/schema"
)

func TestInstancesOfAPod(t *testing.T) {
	const tcp, registered = corev1.ProtocolTCP, "shop.retail 10.0.0.1:8443 [{https 8443}]"
	grant := instances.NewGrant(schema.Grant{Services: []string{"shop*.retail"}, Networks: []string{"10.0.0.0/8", "fd00::/8"}}, time.Time{})
	for name, test := range map[string]struct {
		edit              func(*corev1.Pod, *corev1.Service)
		expected, problem string
	}{
		"ready":        {func(*corev1.Pod, *corev1.Service) {}, registered, ""},
		"another name": {func(_ *corev1.Pod, s *corev1.Service) { s.Name = "shop-api" }, "shop.retail, shop-api.retail 10.0.0.1:8443 [{https 8443}]", ""},
		"no volume":    {func(p *corev1.Pod, _ *corev1.Service) { p.Spec.Volumes, p.Status.Conditions = nil, nil }, "", ""},
		"unready":      {func(p *corev1.Pod, _ *corev1.Service) { p.Status.Conditions = nil }, "shop.retail", ""},
		"terminating":  {func(p *corev1.Pod, _ *corev1.Service) { p.DeletionTimestamp = new(metav1.Now()) }, "shop.retail", ""},
		"published": {func(p *corev1.Pod, s *corev1.Service) {
			p.Status.Conditions, s.Spec.PublishNotReadyAddresses = nil, true
		}, registered, ""},
		"finished":    {func(p *corev1.Pod, _ *corev1.Service) { p.Status.Phase = corev1.PodSucceeded }, "", ""},
		"unscheduled": {func(p *corev1.Pod, _ *corev1.Service) { p.Spec.NodeName = "" }, "", ""},
		"mirror": {func(p *corev1.Pod, _ *corev1.Service) {
			p.Annotations = map[string]string{corev1.MirrorPodAnnotationKey: ""}
		}, "", "is a static pod"},
		"other label":   {func(_ *corev1.Pod, s *corev1.Service) { s.Spec.Selector["tier"] = "back" }, "shop.retail", ""},
		"no selector":   {func(_ *corev1.Pod, s *corev1.Service) { s.Spec.Selector = nil }, "shop.retail", ""},
		"external name": {func(_ *corev1.Pod, s *corev1.Service) { s.Spec.Type = corev1.ServiceTypeExternalName }, "shop.retail", ""},
		"no address":    {func(p *corev1.Pod, _ *corev1.Service) { p.Status.PodIPs = nil }, "shop.retail", ""},
		"IPv6":          {func(_ *corev1.Pod, s *corev1.Service) { s.Spec.IPFamilies = []corev1.IPFamily{corev1.IPv6Protocol} }, "shop.retail [fd00::1]:8443 [{https 8443}]", ""},
		"only the second family": {func(p *corev1.Pod, s *corev1.Service) {
			p.Status.PodIPs, s.Spec.IPFamilies = p.Status.PodIPs[:1], []corev1.IPFamily{corev1.IPv6Protocol, corev1.IPv4Protocol}
		}, registered, ""},
		"long port name": {func(_ *corev1.Pod, s *corev1.Service) {
			s.Spec.Ports = append(s.Spec.Ports, corev1.ServicePort{Name: strings.Repeat("a", 63), Protocol: tcp, TargetPort: intstr.FromInt(80)})
		}, registered, ""},
		"two labels": {func(_ *corev1.Pod, s *corev1.Service) { s.Spec.Selector["tier"] = "front" }, registered, ""},
		"UDP first":  {func(_ *corev1.Pod, s *corev1.Service) { s.Spec.Ports[0].Protocol = corev1.ProtocolUDP }, "shop.retail", ""},
		"unnamed port": {func(_ *corev1.Pod, s *corev1.Service) {
			s.Spec.Ports = []corev1.ServicePort{{Protocol: tcp, Port: 1, TargetPort: intstr.FromInt(80)}}
		}, "shop.retail 10.0.0.1:80 []", ""},
		"sidecar's port": {func(p *corev1.Pod, _ *corev1.Service) {
			p.Spec.InitContainers, p.Spec.Containers = p.Spec.Containers, nil
			p.Spec.InitContainers[0].RestartPolicy = new(corev1.ContainerRestartPolicyAlways)
		}, registered, ""},
		"missing port":      {func(p *corev1.Pod, _ *corev1.Service) { p.Spec.Containers = nil }, "shop.retail", `no TCP port named "web"`},
		"foreign address":   {func(p *corev1.Pod, _ *corev1.Service) { p.Status.PodIPs[0].IP = "192.0.2.1" }, "shop.retail", "outside the networks"},
		"ungranted service": {func(_ *corev1.Pod, s *corev1.Service) { s.Name = "cart" }, "shop.retail", "service cart.retail is outside"},
		"ungranted account": {func(p *corev1.Pod, _ *corev1.Service) { p.Spec.ServiceAccountName = "cart" }, registered, ""},
	} {
		certificate := corev1.VolumeProjection{PodCertificate: &corev1.PodCertificateProjection{SignerName: objects.SignerName}}
		pod := &corev1.Pod{
			ObjectMeta: metav1.ObjectMeta{Namespace: "retail", Name: "shop-0", UID: "uid", Labels: map[string]string{"app": "shop", "tier": "front"}},
			Spec: corev1.PodSpec{
				NodeName: "node", ServiceAccountName: "shop", Containers: []corev1.Container{{Ports: []corev1.ContainerPort{{Name: "web", ContainerPort: 8443, Protocol: tcp}}}},
				Volumes: []corev1.Volume{{VolumeSource: corev1.VolumeSource{Projected: &corev1.ProjectedVolumeSource{Sources: []corev1.VolumeProjection{certificate}}}}},
			},
			Status: corev1.PodStatus{PodIPs: []corev1.PodIP{{IP: "10.0.0.1"}, {IP: "fd00::1"}}, Conditions: []corev1.PodCondition{{Type: corev1.PodReady, Status: corev1.ConditionTrue}}},
		}
		service := &corev1.Service{
			ObjectMeta: metav1.ObjectMeta{Namespace: "retail", Name: "shop"},
			Spec:       corev1.ServiceSpec{Selector: map[string]string{"app": "shop"}, Ports: []corev1.ServicePort{{Name: "https", Protocol: tcp, TargetPort: intstr.FromString("web")}}},
		}
		test.edit(pod, service)
		var actual []string
		var problem string
		for _, instance := range listInstances(objects.Compact(pod).(*objects.Pod), []*objects.Service{objects.Compact(service).(*objects.Service)}, "example.test", grant,
			func(_ *objects.Service, err error) { problem = err.Error() }) {
			if actual = append(actual, instance.Service); instance.Endpoint != nil {
				actual[len(actual)-1] += fmt.Sprint(" ", instance.Endpoint.Address, " ", instance.Endpoint.Options.Ports)
			}
		}
		if strings.Join(actual, ", ") != test.expected || !strings.Contains(problem, test.problem) || (problem == "") != (test.problem == "") {
			t.Errorf("%s: instances are %q with the problem %q, expected %q with %q", name, actual, problem, test.expected, test.problem)
		}
	}
}

func TestPodIsRegisteredInABoundedNumberOfServices(t *testing.T) {
	labels := map[string]string{"app": "shop"}
	pod := objects.Compact(&corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{Namespace: "retail", Name: "shop-0", UID: "uid", Labels: labels},
		Spec:       corev1.PodSpec{NodeName: "node"}, Status: corev1.PodStatus{PodIPs: []corev1.PodIP{{IP: "10.0.0.1"}}},
	}).(*objects.Pod)
	var services []*objects.Service
	for index := 999; index >= 100; index-- {
		services = append(services, objects.Compact(&corev1.Service{ObjectMeta: metav1.ObjectMeta{Name: fmt.Sprint("s", index)}, Spec: corev1.ServiceSpec{
			Selector: labels, PublishNotReadyAddresses: true, Ports: []corev1.ServicePort{{Protocol: corev1.ProtocolTCP, TargetPort: intstr.FromInt(80)}},
		}}).(*objects.Service))
	}
	var reported []string
	grant := instances.NewGrant(schema.Grant{Services: []string{"*"}, Networks: []string{"10.0.0.0/8"}}, time.Time{})
	desired := listInstances(pod, services, "example.test", grant, func(service *objects.Service, _ error) { reported = append(reported, service.Name) })
	if len(desired) != maxServicesPerPod || desired[0].Service != "s100.retail" || fmt.Sprint(reported) != "[s132]" {
		t.Errorf("the pod has %d instances and the Services %v get an event, expected %d from s100 on, and s132", len(desired), reported, maxServicesPerPod)
	}
}
