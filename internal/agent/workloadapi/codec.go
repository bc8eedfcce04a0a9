package workloadapi

import (
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A listSharingCodec is gRPC's codec, except that it does not copy the CRLs of a response. Each stream would
// otherwise hold megabytes after a mass revocation, for as long as its caller takes to read them.
type listSharingCodec struct{ encoding.CodecV2 }

func newListSharingCodec() listSharingCodec {
	return listSharingCodec{encoding.GetCodecV2(grpcproto.Name)}
}

// Marshal implements encoding.CodecV2. The field crl comes last, since a decoder takes fields in any order.
func (c listSharingCodec) Marshal(value any) (mem.BufferSlice, error) {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return c.CodecV2.Marshal(value)
	}
	var lists mem.BufferSlice
	rest := message.ProtoReflect().New()
	message.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Name() != "crl" {
			rest.Set(field, value)
			return true
		}
		for index := range value.List().Len() {
			der := value.List().Get(index).Bytes()
			header := protowire.AppendVarint(protowire.AppendTag(nil, field.Number(), protowire.BytesType), uint64(len(der)))
			lists = append(lists, mem.SliceBuffer(header), mem.SliceBuffer(der))
		}
		return true
	})
	encoded, err := c.CodecV2.Marshal(rest.Interface())
	return append(encoded, lists...), err
}
