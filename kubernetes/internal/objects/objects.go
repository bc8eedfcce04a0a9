// Package objects watches the Kubernetes objects that the controller acts on, and keeps only the fields that it reads.
//
// Invariants: a stored object is never modified. No more than one page of complete objects is in memory at a time.
package objects

import (
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
)

// The names by which objects ask for Septet. See also Issuer.QualifyName.
const (
	Group      = "septet.internal"
	SignerName = Group + "/pod"
	// RegisterLabel, with the value "true", selects a Service.
	RegisterLabel = Group + "/register"
	// ExtraNamesKey is the annotation with which a Namespace permits names outside the domain, and the user annotation with
	// which a podCertificate volume asks for some.
	ExtraNamesKey = Group + "/extra-names"
	// IssuerKind and IssuerName are those of a cert-manager issuerRef.
	IssuerKind = "SeptetIssuer"
	IssuerName = "septet"
	// ConfigMapName names the ConfigMap of any namespace that receives the keys RootsKey and RevocationListKey.
	ConfigMapName     = "septet-trust"
	RootsKey          = "bundle.pem"
	RevocationListKey = "crl.pem"
)

// Meta holds an object's namespace, name, UID and resource version.
type Meta struct{ metav1.ObjectMeta }

func newMeta(object metav1.Object) Meta {
	return Meta{metav1.ObjectMeta{Namespace: object.GetNamespace(), Name: object.GetName(), UID: object.GetUID(), ResourceVersion: object.GetResourceVersion()}}
}

// GetObjectKind implements runtime.Object.
func (*Meta) GetObjectKind() schema.ObjectKind { return schema.EmptyObjectKind }

// GetKey returns the object's key in a Store.
func (m *Meta) GetKey() types.NamespacedName {
	return types.NamespacedName{Namespace: m.Namespace, Name: m.Name}
}

// NewReference returns the subject of an event.
func (m *Meta) NewReference(kind schema.GroupVersionKind) *corev1.ObjectReference {
	return &corev1.ObjectReference{APIVersion: kind.GroupVersion().String(), Kind: kind.Kind, Namespace: m.Namespace, Name: m.Name, UID: m.UID}
}

// Compact converts an object of the API server to its type in this package. It returns any other object as it is.
func Compact(object runtime.Object) runtime.Object {
	switch complete := object.(type) {
	case *corev1.Pod:
		return newPod(complete)
	case *corev1.Service:
		return newService(complete)
	case *corev1.ConfigMap:
		return newConfigMap(complete)
	case *unstructured.Unstructured:
		return newRequest(complete)
	default:
		return object
	}
}
