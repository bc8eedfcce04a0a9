package objects

import (
	"net/netip"
	"slices"
	"unique"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/intstr"
)

type label struct{ key, value string }

// A labelSet is interned, since the pods of one workload share most labels.
type labelSet []unique.Handle[label]

func newLabelSet(labels map[string]string) labelSet {
	set := make(labelSet, 0, len(labels))
	for key, value := range labels {
		set = append(set, unique.Make(label{key, value}))
	}
	return set
}

type containerPort struct {
	name   string
	number uint16
}

// A Pod is what decides a pod's identity and endpoints.
type Pod struct {
	Meta
	ServiceAccount, NodeName string
	Addresses                []netip.Addr
	// IsActive is set from the pod's scheduling until all its containers have ended for good. It is never set for a
	// mirror pod, since any node can create one in any namespace and with any labels.
	IsActive bool
	// IsTerminating is set once the pod's deletion has begun.
	IsReady, IsTerminating bool
	// MountsCertificate is set for each Issuer whose SignerName a projected volume has.
	MountsCertificate [len(Issuers)]bool

	labels     labelSet
	namedPorts []containerPort
}

// DeepCopyObject implements runtime.Object.
func (p *Pod) DeepCopyObject() runtime.Object { return p }

func newPod(complete *corev1.Pod) *Pod {
	spec, status := &complete.Spec, &complete.Status
	_, isMirror := complete.Annotations[corev1.MirrorPodAnnotationKey]
	pod := &Pod{
		Meta: newMeta(complete), ServiceAccount: spec.ServiceAccountName, NodeName: spec.NodeName, labels: newLabelSet(complete.Labels),
		IsActive:      !isMirror && spec.NodeName != "" && status.Phase != corev1.PodSucceeded && status.Phase != corev1.PodFailed,
		IsTerminating: complete.DeletionTimestamp != nil,
		IsReady: slices.ContainsFunc(status.Conditions, func(condition corev1.PodCondition) bool {
			return condition.Type == corev1.PodReady && condition.Status == corev1.ConditionTrue
		}),
	}
	for _, issuer := range Issuers {
		pod.MountsCertificate[issuer] = slices.ContainsFunc(spec.Volumes, func(volume corev1.Volume) bool {
			return volume.Projected != nil && slices.ContainsFunc(volume.Projected.Sources, func(source corev1.VolumeProjection) bool {
				return source.PodCertificate != nil && source.PodCertificate.SignerName == issuer.QualifyName(SignerName)
			})
		})
	}
	for _, podIP := range status.PodIPs {
		if address, err := netip.ParseAddr(podIP.IP); err == nil {
			pod.Addresses = append(pod.Addresses, address.Unmap())
		}
	}
	for index := range spec.Containers {
		pod.addNamedPorts(&spec.Containers[index])
	}
	for index := range spec.InitContainers {
		if sidecar := &spec.InitContainers[index]; sidecar.RestartPolicy != nil && *sidecar.RestartPolicy == corev1.ContainerRestartPolicyAlways {
			pod.addNamedPorts(sidecar)
		}
	}
	return pod
}

func (p *Pod) addNamedPorts(container *corev1.Container) {
	for _, port := range container.Ports {
		if port.Name != "" && port.Protocol == corev1.ProtocolTCP {
			p.namedPorts = append(p.namedPorts, containerPort{port.Name, uint16(port.ContainerPort)})
		}
	}
}

// FindPort returns the number of a Service's target port in this pod, or 0 if it has none.
func (p *Pod) FindPort(target intstr.IntOrString) uint16 {
	if target.Type == intstr.Int {
		return uint16(target.IntVal)
	}
	for _, port := range p.namedPorts {
		if port.name == target.StrVal {
			return port.number
		}
	}
	return 0
}

// A ServicePort is a TCP port of a Service. Its Name may be empty if there is no other.
type ServicePort struct {
	Name   string
	Target intstr.IntOrString
}

// A Service has the label RegisterLabel.
type Service struct {
	Meta
	Ports []ServicePort
	// IsIPv6 gives the primary address family.
	IsIPv6, PublishesNotReadyAddresses bool

	selector labelSet
}

// DeepCopyObject implements runtime.Object.
func (s *Service) DeepCopyObject() runtime.Object { return s }

func newService(complete *corev1.Service) *Service {
	spec := &complete.Spec
	service := &Service{
		Meta: newMeta(complete), IsIPv6: len(spec.IPFamilies) > 0 && spec.IPFamilies[0] == corev1.IPv6Protocol, PublishesNotReadyAddresses: spec.PublishNotReadyAddresses,
	}
	if spec.Type != corev1.ServiceTypeExternalName {
		service.selector = newLabelSet(spec.Selector)
	}
	for _, port := range spec.Ports {
		if port.Protocol == corev1.ProtocolTCP {
			service.Ports = append(service.Ports, ServicePort{port.Name, port.TargetPort})
		}
	}
	return service
}

// HasSelector reports whether the Service can select a pod.
func (s *Service) HasSelector() bool { return len(s.selector) > 0 }

// SelectsPod requires that pod is in the Service's namespace.
func (s *Service) SelectsPod(pod *Pod) bool {
	return s.HasSelector() && !slices.ContainsFunc(s.selector, func(required unique.Handle[label]) bool { return !slices.Contains(pod.labels, required) })
}
