package unixsocket

import "golang.org/x/sys/unix"

// getPeerCredentials returns the effective IDs that the peer of socket had when it connected.
func getPeerCredentials(socket int) (userID, groupID int, err error) {
	credentials, err := unix.GetsockoptXucred(socket, unix.SOL_LOCAL, unix.LOCAL_PEERCRED)
	if err != nil {
		return 0, 0, err
	}
	return int(credentials.Uid), int(credentials.Groups[0]), nil
}
