//go:build !linux

package transport

func readTCPState(controller) (state tcpState, ok bool) { return state, false }
