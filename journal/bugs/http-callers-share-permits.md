# HTTP callers shared their permits

**Seen.** In the black-box test's HTTP form with logins, a user without the right to history scanned as of a past time, once in 66,000 calls.

**Cause.** A node kept one Go client for each token, and that client kept every permit that it was given. So a time that one request had been allowed
to go on reading at stayed open to all that user's later requests, on that node alone. It also kept a permit for each transaction, up to 262,144 for each token.

**Fix.** Permits belong to one HTTP request, through its context. Only a cursor carries one further.

**Test.** `TestUsersHaveTheirOwnRightsAndKeys`. The black-box test is unchanged.
