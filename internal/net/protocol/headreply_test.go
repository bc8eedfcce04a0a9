package protocol

import (
	"reflect"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

func containsHead(container reflect.Type) bool {
	switch kind := container.Kind(); {
	case container == reflect.TypeFor[schema.Head]():
		return true
	case kind == reflect.Pointer || kind == reflect.Slice:
		return containsHead(container.Elem())
	case kind == reflect.Struct:
		return slices.ContainsFunc(reflect.VisibleFields(container), func(field reflect.StructField) bool { return containsHead(field.Type) })
	default:
		return false
	}
}

func TestEveryReplyWithAHeadIsAHeadReply(t *testing.T) {
	const maxFixedLength = 16 << 10
	for _, message := range messages.NewVariants() {
		switch message := message.(type) {
		case *ChainReply, *RecoveriesReply: // They supply the epochs.
		case *RecoveryStatus: // The planner compares the chains of all members.
		case *OfferLinks, *PrepareRecovery, *SignRecovery: // They are calls.
		case HeadReply:
			size := wire.Generate(message, wire.GenerateOptions{MaxLength: 4 * MaxReplyLength})
			if message.GetHead().Size != 1 || size.Length-message.MeasureContent() > maxFixedLength {
				t.Errorf("a %T of %d bytes has a head of size %d and %d bytes of content, expected its own head and all but %d bytes",
					message, size.Length, message.GetHead().Size, message.MeasureContent(), maxFixedLength)
			}
		default:
			if containsHead(reflect.TypeOf(message)) {
				t.Errorf("%T has a head, expected it to implement HeadReply", message)
			}
		}
	}
}
