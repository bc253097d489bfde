package pb

// VoidTicket is a StartRewind.Ticket that no node issues, since theirs are odd. A request with it can only find the job of its token.
const VoidTicket = 2
