package objects

import "github.com/lomafreight/septet/schema"

// An Issuer is a kind of root. Each has its own names in the API server, so that RBAC and admission policies can tell
// them apart. The objects of IssuerRSA have the roots and the CRLs of both kinds.
type Issuer uint8

// The Issuers.
const (
	IssuerFROST Issuer = iota
	IssuerRSA
)

// Issuers lists each Issuer at its own index.
var Issuers = [...]Issuer{IssuerFROST, IssuerRSA}

// GetKind returns the name of i in a grant.
func (i Issuer) GetKind() schema.IssuerKind {
	if i == IssuerRSA {
		return schema.IssuerRSA
	}
	return schema.IssuerFROST
}

// QualifyName returns the variant for i of a name of IssuerFROST, such as SignerName, IssuerName or ConfigMapName.
func (i Issuer) QualifyName(name string) string {
	if i == IssuerRSA {
		return name + "-rsa"
	}
	return name
}
