package pb

// TxnResponse returns the answer to a transaction, in one allocation.
func TxnResponse(result *TxnResult) *Response {
	m := &struct {
		response Response
		op       Response_Txn
	}{op: Response_Txn{Txn: result}}
	m.response.Result = &m.op
	return &m.response
}
