package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/lomafreight/septet/internal/log/audit"
	"github.com/lomafreight/septet/schema"
)

// An entryDescription is the result of `septet log get`.
type entryDescription struct {
	Index int64  `json:"index"`
	Type  string `json:"type"`
	// Operation, RequestID and Signers are set for an entry with a request.
	Operation string             `json:"operation,omitempty"`
	RequestID *schema.Hash       `json:"request_id,omitempty"`
	Signers   []schema.PublicKey `json:"signers,omitempty"`
	// Fields holds those of the operation, or of an entry without a request.
	Fields   any                     `json:"fields,omitempty"`
	Issuance *schema.Issuance        `json:"issuance,omitempty"`
	Terms    schema.CertificateTerms `json:"terms,omitzero"`
	Encoded  []byte                  `json:"encoded"`
}

func describeEntry(genesis schema.Hash, receipt *schema.Receipt, entry schema.Entry) *entryDescription {
	d := &entryDescription{Index: receipt.Index, Encoded: receipt.Entry}
	switch e := entry.(type) {
	case *schema.Genesis:
		d.Type, d.Fields = "genesis", e
	case *schema.Seal:
		d.Type, d.Fields = "seal", e
	case *schema.CertificateEntry:
		d.Type, d.Issuance, d.Terms = "certificate", &e.Issuance, e.Terms
		if _, isJWT := e.Request.Operation.(*schema.IssueJWT); isJWT {
			d.Type = "JWT"
		}
	case *schema.ChangeEntry:
		d.Type = "change"
	case *schema.RootEntry:
		d.Type, d.Issuance, d.Fields = "root", &e.Issuance, map[string]any{"root": e.Root, "ca_key": e.CAKey}
	case *schema.RevocationListEntry:
		d.Type, d.Issuance, d.Fields = "revocation list", &e.Issuance, e.Issuer
	case *schema.BundleEntry:
		d.Type, d.Fields = "bundle", e
	case *schema.HistoryPage:
		d.Type, d.Fields = "lost revocations", e
	case *schema.PaddingEntry:
		d.Type = "padding"
	case *schema.LostEpochsEntry:
		d.Type, d.Fields = "lost epochs", e
	case *schema.RecoveryEntry:
		d.Type, d.Fields = "recovery", &e.Plan
	}
	if request := schema.RequestOf(entry); request != nil {
		d.Operation, d.RequestID, d.Signers, d.Fields = audit.GetTypeName(request.Operation), new(request.ID(genesis)), request.Signers(), request.Operation
	}
	return d
}

// format returns one line per field. Values are in JSON, which escapes control characters.
func (d *entryDescription) format() string {
	text := fmt.Sprintf("index\t%d\ntype\t%s\n", d.Index, d.Type)
	if d.RequestID != nil {
		text += fmt.Sprintf("operation\t%s\nrequest ID\t%s\nsigners\t%s\n", d.Operation, d.RequestID, d.Signers)
	}
	var fields map[string]json.RawMessage
	if encoded, err := json.Marshal(d.Fields); err == nil && json.Unmarshal(encoded, &fields) == nil {
		for _, name := range slices.Sorted(maps.Keys(fields)) {
			text += fmt.Sprintf("%s\t%s\n", name, bytes.Trim(fields[name], `"`))
		}
	}
	if i := d.Issuance; i != nil {
		text += fmt.Sprintf("valid\t%s to %s\nTBS hash\t%s\n", i.NotBefore.Time().UTC().Format(audit.TimeLayout), i.NotAfter.Time().UTC().Format(audit.TimeLayout), i.TBSHash)
	}
	if encoded, err := json.Marshal(d.Terms); err == nil && d.Terms != (schema.CertificateTerms{}) {
		text += fmt.Sprintf("terms\t%s\n", encoded)
	}
	return text
}
