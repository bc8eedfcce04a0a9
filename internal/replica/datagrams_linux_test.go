package replica

import (
	"net"
	"testing"

	"golang.org/x/net/ipv4"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

// With the index of the request's interface, the kernel would ignore the route back.
func TestAnswerNamesNoInterface(t *testing.T) {
	request := ipv4.Message{OOB: (&ipv4.ControlMessage{Src: net.IPv4(192, 0, 2, 1), IfIndex: 7}).Marshal()}
	request.NN = len(request.OOB)
	var control ipv4.ControlMessage
	testutil.RequireNoError(t, control.Parse(addressAnswer(&request).OOB))
	if control.IfIndex != 0 {
		t.Errorf("the interface index of the answer is %d, expected 0", control.IfIndex)
	}
}
