package pb

import "fmt"

// VoidTicket is a StartRewind.Ticket that no node issues, since theirs are odd. A request with it can only find the job of its token.
const VoidTicket = 2

// TicketSubject says which changes a request makes or shows, of those that may have Request.Ticket. It is empty for any other.
// A listing shows the changes whose subject starts with its own.
func (r *Request) TicketSubject() (subject string, changes bool) {
	const freezes, cancels = "freeze/", "cancel/"
	switch op := r.Op.(type) {
	case *Request_AddFreeze, *Request_ReleaseFreeze:
		return freezes, true
	case *Request_ListFreezes:
		return freezes, false
	case *Request_CancelRewind:
		return fmt.Sprint(cancels, op.CancelRewind.GetId(), "/"), true
	case *Request_GetRewind:
		return fmt.Sprint(cancels, op.GetRewind.GetId(), "/"), false
	case *Request_ListRewinds:
		return cancels, false
	}
	return "", false
}
