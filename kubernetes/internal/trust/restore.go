package trust

import (
	"context"
	"log/slog"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/wait"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
)

// RestoreRSALists gives the client the CRLs of the RSA roots that earlier pods have left in the ConfigMap of namespace. A
// root that cannot sign would otherwise have none. It returns once it has read the ConfigMap, or ctx has ended.
func (f *Follower) RestoreRSALists(ctx context.Context, server client.Reader, namespace string, logger *slog.Logger) {
	_ = wait.PollUntilContextCancel(ctx, pollInterval, true, func(ctx context.Context) (isDone bool, _ error) { // The error is that of ctx.
		held, confirmedAt := f.getList()
		if confirmedAt.IsZero() {
			return false, nil
		}
		if len(held.Bundle.RSARoots) == 0 {
			return true, nil
		}
		var found corev1.ConfigMapList
		if server.List(ctx, &found, client.InNamespace(namespace), client.MatchingFields{"metadata.name": objects.IssuerRSA.QualifyName(objects.ConfigMapName)}) != nil {
			return false, nil // The Stores log such errors.
		}
		for _, configMap := range found.Items {
			value := configMap.Data[objects.RevocationListKey]
			// A later CRL would replace the held one, and has no receipt.
			if lists, _ := credentials.DecodeRevocationLists([]byte(value)); len(lists) > 0 && objects.ParseListVersion(value).Number <= held.Number.Int64() {
				if err := f.Client.RestoreRevocationList(lists...); err != nil {
					logger.Warn("cannot restore the CRLs of the RSA roots", "error", err)
				}
			}
		}
		return true, nil
	})
}
