package httpapi

import (
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/kv/route"
)

func TestTimeToldWithoutTimekeepersServesForRecordsAlone(t *testing.T) {
	const now = 24 * time.Hour
	ageTold := func(ageOfDate time.Duration) time.Duration {
		c := &call{w: httptest.NewRecorder(), Config: &Config{Date: (now - ageOfDate).Microseconds, RecordsReadAt: now.Microseconds}}
		c.tellTime()
		told, _ := strconv.ParseInt(c.w.Header().Get(timeHeader), 10, 64)
		return now - time.Duration(told)*time.Microsecond
	}
	if age := ageTold(3 * time.Second); age != 3*time.Second {
		t.Errorf("with timekeepers, the time told is %v old", age)
	}
	if age := ageTold(time.Hour); age <= route.TryLife || age > changeLife/2 {
		t.Errorf("without timekeepers, the time told is %v old", age)
	}
}
