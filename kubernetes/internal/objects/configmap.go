package objects

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/lomafreight/septet/internal/agent/credentials"
)

// overflowPrefix begins the value of RevocationListKey in place of CRLs that do not fit.
const overflowPrefix = "CRL number %d (sum %d) is too long for a ConfigMap."

// A Digest is the SHA-256 hash of a value of a ConfigMap.
type Digest [sha256.Size]byte

// ComputeDigest returns the Digest of value.
func ComputeDigest(value string) Digest { return sha256.Sum256([]byte(value)) }

// A ListVersion orders the values of RevocationListKey. It is zero for a value without a CRL.
type ListVersion struct {
	// Number is that of the first CRL. NumberSum is over all, and grows as those of the RSA roots arrive.
	Number, NumberSum int64
}

// ParseListVersion takes CRLs in PEM, which it does not verify, or a result of FormatOverflow.
func ParseListVersion(value string) (version ListVersion) {
	if _, err := fmt.Sscanf(value, overflowPrefix, &version.Number, &version.NumberSum); err == nil {
		return version
	}
	version = ListVersion{}
	lists, _ := credentials.DecodeRevocationLists([]byte(value)) // An invalid value has no version.
	for index, list := range lists {
		if list.Number == nil {
			continue
		}
		if index == 0 {
			version.Number = list.Number.Int64()
		}
		version.NumberSum += list.Number.Int64()
	}
	return version
}

// FormatOverflow returns the text that stands for the CRLs with version v.
func (v ListVersion) FormatOverflow() string {
	return fmt.Sprintf(overflowPrefix+" Fetch it from the Service septet-controller over HTTP.\n", v.Number, v.NumberSum)
}

// Compare returns a positive number if v is later than other, and 0 if they are equal.
func (v ListVersion) Compare(other ListVersion) int {
	return cmp.Or(cmp.Compare(v.Number, other.Number), cmp.Compare(v.NumberSum, other.NumberSum))
}

// A ConfigMap has an Issuer's ConfigMapName.
type ConfigMap struct {
	Meta
	RootsDigest, RevocationListDigest Digest
	ListVersion                       ListVersion
	// ReceivedAt is when this version of the object arrived.
	ReceivedAt time.Time
}

// DeepCopyObject implements runtime.Object.
func (c *ConfigMap) DeepCopyObject() runtime.Object { return c }

func newConfigMap(complete *corev1.ConfigMap) *ConfigMap {
	roots, revocationList := complete.Data[RootsKey], complete.Data[RevocationListKey]
	return &ConfigMap{newMeta(complete), ComputeDigest(roots), ComputeDigest(revocationList), ParseListVersion(revocationList), time.Now()}
}
