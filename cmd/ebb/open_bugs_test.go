//go:build integration && long

package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// lacks returns an error if a command prints some text.
func (s *shell) lacks(command, wrong string) error {
	if out := s.run("%s", command).stdout; strings.Contains(out, wrong) {
		return fmt.Errorf("%s prints %s", command, out)
	}
	return nil
}

func TestRevertOfABreakUndoesItsTransactionsMend(t *testing.T) {
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run(`ebb txn put i/1 '{"a":1,"b":1}' put i/2 '{"a":1,"b":1}'; ebb check add c --prefix i/ --require 'value.a == value.b'`)
	s.run(`ebb put i/2 '{"a":9,"b":1}' --tag old; ebb txn --tag mix put i/1 '{"a":2,"b":1}' put i/2 '{"a":9,"b":9}'`)
	s.eventually("ebb check show c | grep -q -e '--only-tag mix --revert'")
	s.run("ebb fix --all --only-tag mix --revert --breaks-of c --yes")
	knownbug.Shows(t, `"b":1`, s.lacks("ebb get i/2", `"b":1`))
}

func TestStatedColumnThatBeginsWithNAKeepsItAsText(t *testing.T) {
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.write("first.csv", "\"id\",\"name\",\"zip\"\n1,\"a\",\"01234\"\n2,\"b\",NA\n")
	s.write("second.csv", "\"id\",\"name\",\"zip\"\n3,\"c\",NA\n")
	s.run("ebb import first.csv second.csv --key 'p/{id}' --type zip=string")
	knownbug.Shows(t, `"NA"`, s.lacks("ebb get p/3", `"NA"`))
}

func TestYearAndMonthWithoutQuotesBecomeANumber(t *testing.T) {
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run(`ebb put k '{"due":"2027/11"}'; ebb fix --key k --set due=2028/12 --yes`)
	knownbug.Shows(t, "169", s.lacks("ebb get k", "169"))
}
