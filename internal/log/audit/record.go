package audit

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// TimeLayout is the text form of a Record's time.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

// OperationIssue is the Operation of a Record for a certificate.
const OperationIssue = "Issue"

// operationIssueJWT is that for a JWT. The Request of such a Record has only the author, the instance and the audiences.
const operationIssueJWT = "IssueJWT"

// operationGap is the Operation of a Record for the last of the entries that the auditor has skipped.
const operationGap = "gap"

// operationRevokeHostAndTokens also matches a search for RevokeHost.
const operationRevokeHostAndTokens = "RevokeHostAndTokens"

// operationTimeShift is the Operation of a Record for a batch by which time and log age advance differently, as after
// an outage. Its Expiry is the time of the previous seal, and its AgeSpan the step of the age.
const operationTimeShift = "timeshift"

// operationRenewTransport is the Operation of a replica's certificate.
const operationRenewTransport = "RenewTransport"

// operationRevocation is the Operation of a Record for a certificate that a batch has revoked, for any cause. Its Index is
// that of the batch's seal, and its Instance the certificate's index in decimal.
const operationRevocation = "revocation"

// operationRetirement is the Operation of a Record for a root that a batch has retired, for any cause. Its Index is that of the
// batch's seal, and its Instance the result of state.NameIssuer.
const operationRetirement = "retirement"

const maxAliasesLength = schema.MaxAliases*(len(","+schema.AliasPrefix)+schema.MaxLabelLength) + schema.MaxExtraNames*(len(","+schema.AliasPrefix)+schema.MaxDNSNameLength)

// A Record describes one logged request.
type Record struct {
	Index int64 `json:"index"`
	// Time is that of the entry's seal.
	Time      time.Time `json:"time"`
	Operation string    `json:"operation"`
	Service   string    `json:"service,omitempty"`
	Instance  string    `json:"instance,omitempty"`
	// Host signed the request, or is the one that it enrols or revokes.
	Host    string `json:"host,omitempty"`
	Address string `json:"address,omitempty"`
	RecordDetails
	// Change is not stored. A caller may describe the request in it.
	Change string `json:"change,omitempty"`
}

// RecordDetails holds the fields that the index of the first release lacks.
type RecordDetails struct {
	// Expiry is the end of a certificate, or the estimated end of a registration's lease.
	Expiry time.Time `json:"expiry,omitzero"`
	// Signer and Request are set unless a host signed a request about an instance. Signer names the author.
	// The admins and tokens have no name, so Search fills in their keys. Request is encoded.
	Signer  string `json:"signer,omitempty"`
	Request string `json:"-"`
	LeaseDetails
}

// LeaseDetails holds the next fields of a Record.
type LeaseDetails struct {
	// Aliases holds those of a certificate or endpoint as a grant names them, then the extra names in the same form, separated by commas.
	Aliases string `json:"aliases,omitempty"`
	IssuanceDetails
}

// IssuanceDetails holds the fields that are zero in the index of earlier releases.
type IssuanceDetails struct {
	// AgeSpan is the log age for which an Issue or Register holds its lease.
	AgeSpan time.Duration `json:"-"`
	// Issuer is the result of state.NameIssuer for an Issue.
	Issuer string `json:"-"`
}

// ParseRequest returns nil if the Record has no request.
func (r *Record) ParseRequest() *schema.Request {
	request, _ := schema.ParseRequest([]byte(r.Request))
	return request
}

// ListAudiences returns nil unless the Record is of a JWT.
func (r *Record) ListAudiences() []string {
	if request := r.ParseRequest(); request != nil {
		if operation, isJWT := request.Operation.(*schema.IssueJWT); isJWT {
			return operation.Audiences
		}
	}
	return nil
}

// formatSignerKeys returns the key of the token, or of each admin, that has signed request.
func formatSignerKeys(request *schema.Request) string {
	if _, isEnrolment := request.Operation.(*schema.Enroll); isEnrolment {
		return "token:" + request.Author.String() // the approval is by the new host key
	}
	var keys []string
	for _, key := range request.Signers() {
		keys = append(keys, "admin:"+key.String())
	}
	return strings.Join(keys, ",")
}

func joinAliases(options *schema.EndpointOptions, extraNames ...string) string {
	if len(options.Get().Aliases)+len(extraNames) == 0 {
		return ""
	}
	return schema.AliasPrefix + strings.Join(slices.Concat(options.Get().Aliases, extraNames), ","+schema.AliasPrefix)
}

// ValidatePatterns is state.ValidatePatterns, but also accepts an extra name in the form of an alias.
func ValidatePatterns(patterns []string) error {
	return state.ValidatePatterns(slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool {
		name, isAlias := strings.CutPrefix(pattern, schema.AliasPrefix)
		return isAlias && strings.ContainsAny(name, ".:") && schema.ValidateExtraNames([]string{name}) == nil
	}))
}

// isCoveredBy reports whether patterns cover the record's service, or name one of its aliases.
func (r *Record) isCoveredBy(patterns ...string) bool {
	return r.Service != "" && schema.MatchesService(patterns, r.Service) || slices.ContainsFunc(patterns, r.hasAlias)
}

func (r *Record) hasAlias(alias string) bool {
	return r.Aliases != "" && slices.Contains(strings.Split(r.Aliases, ","), alias)
}

// FormatNames returns the service and the aliases, separated by commas.
func (r *Record) FormatNames() string { return strings.TrimSuffix(r.Service+","+r.Aliases, ",") }

func codeTime(c *wire.Codec, value *time.Time) {
	var timestamp schema.Timestamp
	if !value.IsZero() {
		timestamp = schema.TimestampOf(*value)
	}
	timestamp.Wire(c)
	if c.Decoding() && timestamp == 0 {
		*value = time.Time{}
	} else if c.Decoding() {
		*value = timestamp.Time().UTC()
	}
}

// Wire implements the stored encoding.
func (r *Record) Wire(c *wire.Codec) {
	wire.Int64(c, &r.Index)
	codeTime(c, &r.Time)
	for _, field := range []*string{&r.Operation, &r.Service, &r.Instance, &r.Host, &r.Address} {
		c.String(field, schema.MaxAddressLength)
	}
	wire.Extension(c, &r.RecordDetails, func(c *wire.Codec, d *RecordDetails) {
		codeTime(c, &d.Expiry)
		c.String(&d.Signer, schema.MaxAddressLength)
		c.String(&d.Request, schema.MaxRequestLength)
		wire.Extension(c, &d.LeaseDetails, func(c *wire.Codec, l *LeaseDetails) {
			c.String(&l.Aliases, maxAliasesLength)
			wire.Extension(c, &l.IssuanceDetails, func(c *wire.Codec, i *IssuanceDetails) {
				schema.WireDuration(c, &i.AgeSpan)
				wire.Extension(c, &i.Issuer, func(c *wire.Codec, issuer *string) { c.String(issuer, schema.MaxLabelLength) })
			})
		})
	})
}

// GetTypeName returns the name that docs/formats.md gives an operation.
func GetTypeName(operation schema.Operation) string { return reflect.TypeOf(operation).Elem().Name() }

// getLongerLifetime returns the longer of the certificate lifetimes before and after the batch that view follows.
func (a *Auditor) getLongerLifetime(view *state.View) time.Duration {
	return max(a.view.Parameters().CertificateLifetime, view.Parameters().CertificateLifetime)
}

// buildTimeShift reports false if time and age have advanced alike from seal previous to seal next, whose batch starts at index.
func buildTimeShift(index int64, previous, next schema.Seal) (Record, bool) {
	record := Record{Index: index, Time: next.Time.Time().UTC(), Operation: operationTimeShift}
	record.Expiry, record.AgeSpan = previous.Time.Time().UTC(), next.Age-previous.Age
	return record, record.Time.Sub(record.Expiry) != record.AgeSpan
}

// buildBatchRecords describes the revocations and the retirements of the batch from previous to view.
func buildBatchRecords(previous, view *state.View) (records []*Record) {
	addRecord := func(operation, subject string) {
		records = append(records, &Record{Index: view.LogSize() - 1, Time: view.Seal().Time.Time().UTC(), Operation: operation, Instance: subject})
	}
	for _, index := range view.ListRevokedIndexes() {
		addRecord(operationRevocation, strconv.FormatInt(index, 10))
	}
	if previous.GetControlVersion() != view.GetControlVersion() {
		for _, issuer := range previous.ListTrustedIssuers() {
			if !slices.Contains(view.ListTrustedIssuers(), issuer) {
				addRecord(operationRetirement, issuer)
			}
		}
	}
	return records
}

// buildRepeatedRecords describes the lost operations that batch repeats, if it starts a recovery. They have the index of its first entry.
func (a *Auditor) buildRepeatedRecords(batch *state.SealedBatch, view *state.View) (records []*Record) {
	entry, isRecovery := batch.Entries()[0].(*schema.RecoveryEntry)
	if !isRecovery || view.Seal().Generation == a.view.Seal().Generation {
		return nil
	}
	recorded, _ := state.ReadRecordedChanges(&entry.Plan, batch.ListLoggedPages()...) // The replay has decoded it.
	for _, operation := range recorded.Repeated {
		record, _ := a.buildRecord(a.getSize(), &schema.ChangeEntry{Request: schema.Request{Operation: operation}}, view)
		record.Signer = fmt.Sprint("recovery:", entry.Plan.Generation)
		records = append(records, &record)
	}
	return records
}

// buildRecord describes the entry at index, in the batch that view follows. It reports false for
// an entry without a request, and for the routine steps of members and idle hosts.
func (a *Auditor) buildRecord(index int64, entry schema.Entry, view *state.View) (Record, bool) {
	request := schema.RequestOf(entry)
	if request == nil {
		return Record{}, false
	}
	record := Record{Index: index, Time: view.Seal().Time.Time().UTC(), Operation: GetTypeName(request.Operation)}
	var name schema.InstanceName
	target := schema.GetTargetName(request.Operation)
	if target != nil {
		name = *target
	}
	switch o := request.Operation.(type) {
	case *schema.Issue:
		record.Address, record.Aliases, record.AgeSpan = o.Address, joinAliases(o.Options, o.ExtraNames...), a.getLongerLifetime(view)
	case *schema.Register:
		record.Address, record.Aliases, record.AgeSpan = o.Address, joinAliases(o.Options), a.getLongerLifetime(view)
		record.Expiry = record.Time.Add(record.AgeSpan)
	case *schema.IssueJWT:
		name, record.Host = o.Name, view.GetHostName(request.Author)
		request = &schema.Request{Author: request.Author, Operation: &schema.IssueJWT{Name: o.Name, Audiences: o.Audiences}} // The blinding has kilobytes.
	case *schema.RevokeCertificate:
		name = o.Name
	case *schema.RevokeInstance:
		name = o.Name
	case *schema.Enroll:
		record.Host = o.Host
	case *schema.RotateHostKey, *schema.OpenIncarnation:
		record.Host = view.GetKeyOwner(request.Author)
	case *schema.RevokeHost:
		record.Host = o.Host
	case *schema.RevokeHostAndTokens:
		record.Host = o.Host
	case *schema.RenewEnrolment, *schema.KeyCeremony:
		return record, false
	}
	record.Service, record.Instance = name.Service, name.Instance
	if certificate, isCertificate := entry.(*schema.CertificateEntry); isCertificate {
		record.Expiry = certificate.NotAfter.Time().UTC()
		if record.Operation == OperationIssue {
			record.Issuer = state.NameIssuer(&certificate.Terms)
		}
	}
	if target != nil {
		record.Host = view.GetHostName(request.Author)
		if record.Host != "" {
			return record, true
		}
	}
	record.Signer, record.Request = view.GetKeyOwner(request.Author), string(request.Marshal())
	return record, true
}
