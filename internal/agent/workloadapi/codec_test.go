package workloadapi

import (
	"bytes"
	"slices"
	"testing"

	"github.com/spiffe/go-spiffe/v2/proto/spiffe/workload"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

func TestResponsesShareTheirRevocationLists(t *testing.T) {
	lists := [][]byte{bytes.Repeat([]byte{7}, 1<<20), {8}}
	for _, response := range []proto.Message{
		&workload.X509SVIDResponse{Svids: []*workload.X509SVID{{SpiffeId: "spiffe://example/a"}}, Crl: lists},
		&workload.X509BundlesResponse{Bundles: map[string][]byte{"spiffe://example": {9}}, Crl: lists},
	} {
		encoded, err := newListSharingCodec().Marshal(response)
		decoded := response.ProtoReflect().New().Interface()
		if err != nil || proto.Unmarshal(encoded.Materialize(), decoded) != nil || !proto.Equal(decoded, response) {
			t.Fatalf("%T has error %v, or is not decoded as it was", response, err)
		}
		if !slices.ContainsFunc(encoded, func(buffer mem.Buffer) bool { return buffer.Len() > 0 && &buffer.ReadOnlyData()[0] == &lists[0][0] }) {
			t.Errorf("the encoding of %T has a copy of the CRL", response)
		}
	}
}
