package objects

import (
	"net/netip"
	"slices"
	"strings"
	"unique"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/intstr"
)

type label struct{ key, value string }

// A labelSet is sorted by key. It is interned, since the pods of one workload share most labels.
type labelSet []unique.Handle[label]

func newLabelSet(labels map[string]string) labelSet {
	set := make(labelSet, 0, len(labels))
	for key, value := range labels {
		set = append(set, unique.Make(label{key, value}))
	}
	slices.SortFunc(set, compareKeys)
	return set
}

func compareKeys(a, b unique.Handle[label]) int { return strings.Compare(a.Value().key, b.Value().key) }

// containsAll takes time in proportion to the length of s.
func (s labelSet) containsAll(required labelSet) bool {
	for _, element := range s {
		if len(required) > 0 && element == required[0] {
			required = required[1:]
		}
	}
	return len(required) == 0
}

// A CertificateVolume is a podCertificate source of a projected volume, with the SignerName of Issuer.
type CertificateVolume struct {
	Issuer Issuer
	// MaxExpirationSeconds is 0 unless the volume sets it.
	MaxExpirationSeconds int32
	userAnnotations      labelSet
}

// HasUserAnnotations reports whether the volume has exactly annotations.
func (v *CertificateVolume) HasUserAnnotations(annotations map[string]string) bool {
	return slices.Equal(v.userAnnotations, newLabelSet(annotations))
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
	IsActive, IsMirror bool
	// IsTerminating is set once the pod's deletion has begun.
	IsReady, IsTerminating bool
	CertificateVolumes     []CertificateVolume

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
		IsMirror:      isMirror,
		IsTerminating: complete.DeletionTimestamp != nil,
		IsReady: slices.ContainsFunc(status.Conditions, func(condition corev1.PodCondition) bool {
			return condition.Type == corev1.PodReady && condition.Status == corev1.ConditionTrue
		}),
	}
	for _, volume := range spec.Volumes {
		if volume.Projected != nil {
			pod.addCertificateVolumes(volume.Projected.Sources)
		}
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

func (p *Pod) addCertificateVolumes(sources []corev1.VolumeProjection) {
	for _, source := range sources {
		for _, issuer := range Issuers {
			if certificate := source.PodCertificate; certificate != nil && certificate.SignerName == issuer.QualifyName(SignerName) {
				volume := CertificateVolume{Issuer: issuer, userAnnotations: newLabelSet(certificate.UserAnnotations)}
				if certificate.MaxExpirationSeconds != nil {
					volume.MaxExpirationSeconds = *certificate.MaxExpirationSeconds
				}
				p.CertificateVolumes = append(p.CertificateVolumes, volume)
			}
		}
	}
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
	Ports                      []ServicePort
	PublishesNotReadyAddresses bool

	selector labelSet
	// families has the primary one first.
	families []corev1.IPFamily
}

// DeepCopyObject implements runtime.Object.
func (s *Service) DeepCopyObject() runtime.Object { return s }

func newService(complete *corev1.Service) *Service {
	spec := &complete.Spec
	service := &Service{
		Meta: newMeta(complete), families: spec.IPFamilies, PublishesNotReadyAddresses: spec.PublishNotReadyAddresses,
	}
	if len(service.families) == 0 {
		service.families = []corev1.IPFamily{corev1.IPv4Protocol}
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
	return s.HasSelector() && pod.labels.containsAll(s.selector)
}

// ChooseAddress returns the address of pod in the first of the Service's families in which it has one.
func (s *Service) ChooseAddress(pod *Pod) (address netip.Addr, isFound bool) {
	for _, family := range s.families {
		for _, address := range pod.Addresses {
			if address.Is6() == (family == corev1.IPv6Protocol) {
				return address, true
			}
		}
	}
	return netip.Addr{}, false
}
