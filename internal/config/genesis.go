package config

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/lomafreight/septet/schema"
)

const genesisBlockType = "SEPTET GENESIS"

// LoadGenesis reads a genesis file and validates its fields. It does not verify the approvals.
func LoadGenesis(path string) (*schema.SignedGenesis, error) {
	signed := new(schema.SignedGenesis)
	if err := readMessage(path, genesisBlockType, signed); err != nil {
		return nil, err
	}
	if err := signed.Genesis.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return signed, nil
}

// EncodeGenesis returns a genesis file: a PEM block under its summary.
func EncodeGenesis(signed *schema.SignedGenesis) ([]byte, error) {
	const notice = "Septet genesis. Only the block below is signed; read it with `septet genesis verify`.\n\n"
	return encodeMessage(notice+SummarizeGenesis(signed), genesisBlockType, signed)
}

// SummarizeGenesis returns every field of a genesis as aligned text.
func SummarizeGenesis(signed *schema.SignedGenesis) string {
	genesis := &signed.Genesis
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "hash\t%s\ndomain\t%s\ncreated\t%s\n", genesis.Hash(), genesis.Domain, genesis.Time.Time().Format(time.RFC3339))
	for _, member := range genesis.Members {
		fmt.Fprintf(table, "member\t%s\t%s\t%s\t%s\n", member.Name, member.Datacenter, member.Address, member.SigningKey)
	}
	for _, key := range genesis.Admins.Keys {
		fmt.Fprintf(table, "admin\t%s\n", key)
	}
	fmt.Fprintf(table, "approvals\t%d present, %d of %d admins required\n", len(signed.Approvals), genesis.Admins.Threshold, len(genesis.Admins.Keys))
	fmt.Fprintf(table, "parameters\t%s\n", SummarizeParameters(genesis.Parameters))
	table.Flush()
	return text.String()
}

// SummarizeParameters returns the parameters as one line.
func SummarizeParameters(p schema.Parameters) string {
	return fmt.Sprintf("state-version=%d cert-lifetime=%s max-clock-skew=%s retention=%s key-rotation-interval=%s share-refresh-interval=%s",
		p.StateVersion, FormatDuration(p.CertificateLifetime), FormatDuration(p.MaxClockSkew), FormatDuration(p.Retention),
		FormatDuration(p.KeyRotationInterval), FormatDuration(p.ShareRefreshInterval))
}
