package liar

// GetLargestPayloads returns what largest=messageType sends.
func GetLargestPayloads(messageType string) [][]byte { return largestMessages[messageType]() }

// GetNestedProposal returns what large-proposals sends.
func GetNestedProposal() []byte { return getNestedProposal()[0] }
