// Package packetinfo edits the control message with which a wildcard UDP socket answers from the address of a request.
package packetinfo
