package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/agent/credentials"
)

func newCRLCommand() *cobra.Command {
	var allowStale, trustsRSA bool
	command := newSessionCommand(&cobra.Command{
		Use:     "crl",
		Short:   "Print the latest certificate revocation list",
		Long:    "The list is signed by the root and proven to be in the log, and a quorum confirms that it is\nthe latest. The agent delivers it as crl.pem. With several roots there is one PEM block for each.",
		Example: "  septet crl > crl.pem",
		Args:    cobra.NoArgs,
	}, loadOptionalReaderKey, func(ctx context.Context, s *session, _ []string) error {
		getList := s.GetRevocationList
		if allowStale {
			getList = s.GetStaleRevocationList
		}
		list, err := getList(ctx)
		if err == nil && trustsRSA {
			list, err = s.CompleteRSALists(ctx, list)
		}
		if err != nil {
			return err
		}
		result := struct {
			Index          int64     `json:"index"`
			ThisUpdate     time.Time `json:"this_update"`
			NextUpdate     time.Time `json:"next_update"`
			RevokedIndexes []int64   `json:"revoked_indexes"`
			PEM            string    `json:"pem"`
		}{list.Receipt.Index, list.ThisUpdate, list.NextUpdate, []int64{}, string(credentials.EncodeRevocationLists(list.ListAll()))}
		for _, entry := range list.RevokedCertificateEntries {
			result.RevokedIndexes = append(result.RevokedIndexes, entry.SerialNumber.Int64())
		}
		return s.printResult(result, result.PEM)
	})
	command.Flags().BoolVar(&allowStale, "allow-stale", false, "take one replica's signed list, which needs no quorum and can be arbitrarily old")
	addTrustRSAFlag(command, &trustsRSA)
	return command
}
