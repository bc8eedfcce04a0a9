package unixsocket

import "golang.org/x/sys/unix"

// getPeerCredentials returns the effective IDs that the peer of socket had when it connected.
func getPeerCredentials(socket int) (userID, groupID int, err error) {
	credentials, err := unix.GetsockoptUcred(socket, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0, 0, err
	}
	return int(credentials.Uid), int(credentials.Gid), nil
}
