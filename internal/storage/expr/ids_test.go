package expr

import (
	"fmt"
	"strings"
	"testing"
)

func TestIDInAStringGainsNoPlaces(t *testing.T) {
	wantAssigned(t, `{"id":17,"c":"1234.00"}`, "", map[string]string{
		`c=string(value.id)`:                    `{"id":17,"c":"17"}`,
		`c=string(value.id + 1)`:                `{"id":17,"c":"18"}`,
		`c=string(value.?id.orValue(0))`:        `{"id":17,"c":"17"}`,
		`c=string(size(key))`:                   `{"id":17,"c":"1"}`,
		`c=string(decimal(value.c))`:            `{"id":17,"c":"1234"}`,
		`c=string(-decimal(value.c))`:           `{"id":17,"c":"-1234.00"}`,
		`c=string(value.id / 10)`:               `{"id":17,"c":"1.70"}`,
		`c=string(string(decimal(value.c) /3))`: "! c would be 411.33",
	})
}

func TestMonthsAndTelephoneNumbersNeedQuotes(t *testing.T) {
	for _, source := range []string{`12-2027`, `12/2027`, `1-800-555-1234`, `1-23-456`, `49-30-1234567`} {
		if _, err := Compile(source, Values, Anything); !strings.Contains(fmt.Sprint(err), "would be taken for a number") {
			t.Errorf("%s gives %v", source, err)
		}
	}
	wantResults(t, `2000`, map[string]string{`[12 - 2027, value*12/2000, 1 / 1000, value-1-800]`: `[-2015,12,0.001,1199]`})
}
