package pb

// MayRevoke reports whether a request may take a right away from a user.
func (r *Request) MayRevoke() bool {
	c := r.GetChangeUser()
	return r.GetPutUser() != nil || r.GetDropUser() != nil || len(c.GetRevoke()) > 0 || len(c.GetTokenHash()) > 0 && !c.Add
}
