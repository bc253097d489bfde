package pb

import "encoding/binary"

// TokenFor makes up a StartRewind.token for a start that has got its first ticket.
func TokenFor(ticket, random uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, ticket), random)
}

// IsTokenFor reports whether a token was made for a ticket.
func IsTokenFor(token []byte, ticket uint64) bool {
	return len(token) == 16 && binary.BigEndian.Uint64(token) == ticket
}
