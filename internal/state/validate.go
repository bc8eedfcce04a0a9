package state

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// MaxTokenLifetime bounds the lifetime of a join token.
const MaxTokenLifetime = 10 * 365 * 24 * time.Hour

// validateOperation returns an error for an operation that is invalid in every state.
func validateOperation(operation schema.Operation) error {
	switch o := operation.(type) {
	case *schema.Issue:
		if err := cmp.Or(schema.ValidateLifetime("lifetime", o.Lifetime), schema.ValidateExtraNames(o.ExtraNames)); err != nil {
			return err
		}
		if o.UsesRSA && !o.AcceptsTerms {
			return errors.New("a request for the RSA issuer does not accept terms")
		}
		if o.Address == "" {
			return cmp.Or(o.Name.Validate(), o.Options.Validate(""))
		}
		return cmp.Or(o.Name.Validate(), validateAddress(o.Address), o.Options.Validate(o.Address))
	case *schema.IssueJWT:
		return cmp.Or(o.Name.Validate(), schema.ValidateAudiences(o.Audiences))
	case *schema.Register:
		return cmp.Or(validateEndpointName(o.Name), validateAddress(o.Address), o.Options.Validate(o.Address))
	case *schema.Deregister:
		return validateEndpointName(o.Name)
	case *schema.CancelRequest:
		if o.Name == (schema.InstanceName{}) {
			return nil
		}
		return validateEndpointName(o.Name)
	case *schema.Release:
		return o.Name.Validate()
	case *schema.OpenIncarnation:
		return schema.ValidateLabel("process name", o.Process)
	case *schema.Enroll:
		return cmp.Or(schema.ValidateLabel("host name", o.Host), schema.ValidateLabel("datacenter", o.Datacenter))
	case *schema.SetGroup:
		return cmp.Or(schema.ValidateLabel("group name", o.Group), ValidateGrant(&o.Grant))
	case *schema.CreateToken:
		return validateToken(o)
	case *schema.RevokeCertificate:
		return o.Name.Validate()
	case *schema.RevokeInstance:
		return o.Name.Validate()
	case *schema.SetOperator:
		return cmp.Or(schema.ValidateLabel("operator name", o.Operator), ValidatePatterns(o.Services))
	case *schema.SetAdmins:
		return o.Admins.Validate()
	case *schema.SetParameters:
		return o.Parameters.Validate()
	case *schema.ChangeMembership:
		return validateNewMembers(o.Add)
	case *schema.SetMemberAddress:
		return schema.ValidateMemberAddress(o.Address)
	default:
		return ValidateRootOperation(operation) // the names of any other must match existing objects
	}
}

const maxRotationDelay = 365 * 24 * time.Hour

// distributionPointPattern admits only HTTP: a client would need the CRL to verify an HTTPS server.
var distributionPointPattern = regexp.MustCompile(`^http://([A-Za-z0-9.-]+|\[[0-9a-f:]+\])(:[0-9]{1,5})?(/[A-Za-z0-9._~-]+)*$`)

// ValidateRootOperation returns an error for a malformed change of the roots or the distribution point.
func ValidateRootOperation(operation schema.Operation) error {
	switch o := operation.(type) {
	case *schema.RotateRoot:
		return validateRotationDelay(o.Delay)
	case *schema.SetExtraRoot:
		if len(o.Certificate) > schema.MaxCertificateLength || len(o.RevocationList) > schema.MaxExtraRevocationListLength {
			return fmt.Errorf("certificate and CRL have %d and %d bytes of DER, expected at most %d and %d",
				len(o.Certificate), len(o.RevocationList), schema.MaxCertificateLength, schema.MaxExtraRevocationListLength)
		}
		return schema.ValidateLabel("name of the extra root", o.Name)
	case *schema.SetDistributionPoint:
		if o.URL != "" && (len(o.URL) > schema.MaxURLLength || !distributionPointPattern.MatchString(o.URL)) {
			return fmt.Errorf("distribution point is %q, expected http://HOST[:PORT][/PATH] in at most %d bytes", o.URL, schema.MaxURLLength)
		}
	}
	return validateRSAOperation(operation)
}

func validateRotationDelay(delay time.Duration) error {
	if delay < 0 || delay > maxRotationDelay {
		return fmt.Errorf("delay is %v, expected at most %v", delay, maxRotationDelay)
	}
	return nil
}

// validateNewKey checks the key that an operation registers or certifies. It costs up to one
// scalar multiplication, which is why it is apart from validateOperation.
func validateNewKey(operation schema.Operation) error {
	switch o := operation.(type) {
	case *schema.Issue:
		return pki.CheckPublicKeyInfo(o.PublicKeyInfo)
	case *schema.Enroll:
		return o.HostKey.Validate()
	case *schema.RotateHostKey:
		return o.NewKey.Validate()
	case *schema.CreateToken:
		return o.TokenKey.Validate()
	case *schema.SetOperator:
		if len(o.Services) > 0 {
			return o.Key.Validate()
		}
	case *schema.RenewTransport:
		return o.TransportKey.Validate()
	case *schema.RotateSigningKey:
		return o.NewKey.Validate()
	}
	return nil
}

// validateEndpointName also accepts the name of a relay, which has no certificate.
func validateEndpointName(name schema.InstanceName) error {
	if nametrie.IsRelayService(name.Service) {
		return schema.ValidateLabel("host name", name.Instance)
	}
	return name.Validate()
}

func validateAddress(address string) error {
	_, err := schema.ParseServiceAddress(address)
	return err
}

func validateToken(token *schema.CreateToken) error {
	if token.Lifetime <= 0 || token.Lifetime > MaxTokenLifetime {
		return fmt.Errorf("token lifetime is %v, expected more than 0 and at most %v", token.Lifetime, MaxTokenLifetime)
	}
	if token.MaxUses == 0 {
		return errors.New("token allows 0 uses, expected at least 1")
	}
	return nil
}

func validateNewMembers(members []schema.Member) error {
	for _, member := range members {
		if member.ID != 0 {
			return fmt.Errorf("new member %q has ID %d, expected 0", member.Name, member.ID)
		}
		if err := member.Validate(); err != nil {
			return err
		}
	}
	return nil
}

// ValidateGrant returns an error for a grant that SetGroup would refuse as malformed.
func ValidateGrant(grant *schema.Grant) error {
	if len(grant.Services) == 0 {
		return fmt.Errorf("grant has no service pattern, expected at least 1, or %s", schema.EmptyGrant)
	}
	if grant.MaxInstances == 0 || grant.OperationsPerMinute == 0 {
		return fmt.Errorf("grant allows %d instances and %d operations per minute, expected at least 1 of each",
			grant.MaxInstances, grant.OperationsPerMinute)
	}
	if grant.MaxAbsence != 0 && (grant.MaxAbsence < schema.MinAbsence || grant.MaxAbsence > maxAbsenceLimit) {
		return fmt.Errorf("max_absence is %v, expected 0 or %v to %v", grant.MaxAbsence, schema.MinAbsence, maxAbsenceLimit)
	}
	if err := schema.ValidateLifetime("max_lifetime", grant.MaxLifetime); err != nil {
		return err
	}
	for _, value := range []string{grant.Subject.Organization, grant.Subject.OrganizationalUnit} {
		if len(value) > schema.MaxSubjectLength || !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl) {
			return fmt.Errorf("subject attribute %q is invalid, expected at most %d bytes of UTF-8 without control characters", value, schema.MaxSubjectLength)
		}
	}
	for _, issuer := range grant.Issuers {
		if !slices.Contains([]schema.IssuerKind{schema.IssuerFROST, schema.IssuerRSA, schema.IssuerJWT}, schema.IssuerKind(issuer)) {
			return fmt.Errorf("issuer is %q, expected %s, %s or %s", issuer, schema.IssuerFROST, schema.IssuerRSA, schema.IssuerJWT)
		}
	}
	if len(grant.DNSSuffixes) > schema.MaxPermittedNames {
		return fmt.Errorf("grant has %d DNS suffixes, expected at most %d", len(grant.DNSSuffixes), schema.MaxPermittedNames)
	}
	for _, suffix := range grant.DNSSuffixes {
		if err := schema.ValidateExternalDNSName(suffix); err != nil {
			return fmt.Errorf("DNS suffix %w", err)
		}
	}
	for _, network := range grant.Networks {
		if prefix, err := netip.ParsePrefix(network); err != nil || prefix.Addr().Is4In6() {
			return fmt.Errorf("network %q is not a CIDR prefix such as 10.0.0.0/8", network)
		} else if prefix.Masked().String() != network {
			return fmt.Errorf("network %q is not canonical, expected %q", network, prefix.Masked())
		}
	}
	return ValidatePatterns(slices.DeleteFunc(slices.Clone(grant.Services), schema.IsSpecialGrant))
}

// ValidatePatterns returns an error unless each pattern is a service pattern or an alias.
func ValidatePatterns(patterns []string) (err error) {
	for _, pattern := range patterns {
		if alias, isAlias := strings.CutPrefix(pattern, schema.AliasPrefix); isAlias {
			err = cmp.Or(err, schema.ValidateAlias(alias))
		} else {
			err = cmp.Or(err, schema.ValidateServicePattern(pattern))
		}
	}
	return err
}
