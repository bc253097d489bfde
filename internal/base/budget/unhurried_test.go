package budget

import (
	"math"
	"testing"
)

func TestFlushIsSpreadOutOnlyBesideRequestsAndWhileItHasTime(t *testing.T) {
	simulate(t, func(n *node) {
		n.work(Flush)
		n.want("with no requests", n.used()[Flush], 0.99, 1.01)
		n.traffic(lateAbove(math.Inf(1)))
		n.want("beside prompt requests", n.used()[Flush], 0.9*n.floor(Flush), 1.1*n.floor(Flush))
		n.SetDebt(Flush, unhurriedDebt)
		n.want("as the next memtable fills", n.used()[Flush], 0.99, 1.01)
	})
}
