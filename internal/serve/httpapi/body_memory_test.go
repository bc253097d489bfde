package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/transport"
)

func TestBodyIsBoundedAndChargedByWhatItDecodesTo(t *testing.T) {
	read := func(conditions int) (decoded int, held int64, err error) {
		body := `{"if":[` + strings.Repeat("{},", conditions-1) + "{}]}"
		c := &call{Config: &Config{Bodies: transport.NewMemory(64 << 20)}, ctx: t.Context(), w: httptest.NewRecorder()}
		c.r = httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/txn", strings.NewReader(body))
		var in TxnRequest
		err = c.readBody(&in)
		return len(in.If), c.Bodies.Held(), err
	}
	if decoded, _, err := read(399_000); decoded > 0 || err == nil || problemOf(err, true).Code != codeLimit {
		t.Errorf("%d conditions were decoded, and the error is %v", decoded, err)
	}
	for _, conditions := range []int{5000, client.MaxTxnOps} {
		if decoded, held, err := read(conditions); err != nil || decoded != conditions || held < int64(200*conditions) {
			t.Errorf("%d conditions hold %d bytes, and the error is %v", decoded, held, err)
		}
	}
}
