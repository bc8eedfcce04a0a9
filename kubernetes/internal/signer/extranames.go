package signer

import (
	"context"
	"fmt"
	"net/netip"
	"strings"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/schema"
)

// splitNames splits the value of objects.ExtraNamesKey at commas and white space.
func splitNames(value string) []string {
	return strings.Fields(strings.ReplaceAll(value, ",", " "))
}

// checkNamespacePermits reads the Namespace for each request with extra names, since a refusal is final.
func (s *Signer) checkNamespacePermits(ctx context.Context, namespace string, extraNames []string) error {
	if len(extraNames) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	object := new(metav1.PartialObjectMetadata)
	object.SetGroupVersionKind(corev1.SchemeGroupVersion.WithKind("Namespace"))
	if err := s.Client.Get(ctx, types.NamespacedName{Name: namespace}, object); err != nil {
		return fmt.Errorf("read namespace %s: %w", namespace, err)
	}
	if err := checkAnnotationPermits(object.Annotations[objects.ExtraNamesKey], extraNames); err != nil {
		return refuseIf(reasonNotGranted, fmt.Errorf("annotation %s of namespace %s: %w", objects.ExtraNamesKey, namespace, err))
	}
	return nil
}

// checkAnnotationPermits takes DNS suffixes, CIDR prefixes and IP addresses.
func checkAnnotationPermits(annotation string, extraNames []string) error {
	subtrees := splitNames(strings.ToLower(annotation))
	for index, subtree := range subtrees {
		if address, err := netip.ParseAddr(subtree); err == nil {
			subtrees[index] = netip.PrefixFrom(address, address.BitLen()).String()
		}
	}
	permitted := schema.JoinPermittedNames(subtrees)
	if err := permitted.Validate(); err != nil {
		return err
	}
	for _, name := range extraNames {
		if !permitted.Permits(name) {
			return fmt.Errorf("%s is not within %q", name, annotation)
		}
	}
	return nil
}
