package objects

import (
	"errors"
	"fmt"
	"slices"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/discovery"
)

// APIs has the newest version of each optional kind that the API server serves. A kind that it lacks is empty.
type APIs struct {
	PodRequest, TrustBundle, CertManagerRequest schema.GroupVersionKind
}

// DiscoverAPIs asks the API server.
func DiscoverAPIs(server discovery.ServerResourcesInterface) (apis APIs, err error) {
	findKind := func(group, kind string, versions ...string) schema.GroupVersionKind {
		for _, version := range versions {
			groupVersion := schema.GroupVersion{Group: group, Version: version}
			list, listErr := server.ServerResourcesForGroupVersion(groupVersion.String())
			switch {
			case apierrors.IsNotFound(listErr):
			case listErr != nil:
				err = errors.Join(err, fmt.Errorf("list the resources of %s: %w", groupVersion, listErr))
				return schema.GroupVersionKind{}
			case slices.ContainsFunc(list.APIResources, func(resource metav1.APIResource) bool { return resource.Kind == kind }):
				return groupVersion.WithKind(kind)
			}
		}
		return schema.GroupVersionKind{}
	}
	apis.PodRequest = findKind("certificates.k8s.io", "PodCertificateRequest", "v1", "v1beta1", "v1alpha1")
	apis.TrustBundle = findKind("certificates.k8s.io", "ClusterTrustBundle", "v1", "v1beta1", "v1alpha1")
	apis.CertManagerRequest = findKind("cert-manager.io", "CertificateRequest", "v1")
	return apis, err
}

// String gives the version of each kind.
func (a APIs) String() string {
	return fmt.Sprintf("PodCertificateRequest=%s ClusterTrustBundle=%s CertificateRequest=%s", a.PodRequest.Version, a.TrustBundle.Version, a.CertManagerRequest.Version)
}
