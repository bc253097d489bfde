// Package ledger is a small billing service, and an auditor of its books.
//
//	drill/bal/000000042                    what account 42 owes: a decimal number, changed by adds
//	drill/count/00000004                   the last invoice number of tenant 4, which has accounts 40 to 49
//	drill/idx/000000042/00000017           the index entry of that tenant's invoice 17: its total
//	drill/inv/00000004/00000017            the invoice, as JSON
//	drill/last/00000004                    with Chained, the tenant's latest invoice
//	drill/note/000000042                   a record that nothing else depends on
//	drill/post/000000042/0000000000012345  a payment or a transfer, as JSON
//
// That is the layout ByTable. The others put a tenant's keys under drill/t/00000004/.
//
// The service keeps a journal of what was acknowledged and what it read. The audit has two independent
// halves. Books checks that one reading of the store balances, from the rows alone. Replay works out from
// the journal what every read and every rewind should have given.
//
// Several workers each serve and audit one block of the tenants. No transaction crosses two blocks.
package ledger

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
)

const (
	accountsPerTenant = 10
	invoicesPerTenant = accountsPerTenant * dataset.InvoicesPerAccount

	// Every good total is below every bad one.
	leastTotal, leastBadTotal = 100, 10_000

	// BadTag is on the bad deploy's invoices, and on nothing else.
	BadTag = "deploy-4711/invoice"
)

// The tables, in key order.
const (
	balances = "bal/"
	counters = "count/"
	index    = "idx/"
	invoices = "inv/"
	latest   = "last/"
	notes    = "note/"
	postings = "post/"
	// homes holds the other tables, in a layout by tenant.
	homes = "t/"
)

// table says whether a table's keys begin with a tenant's number or an account's, and gives its share of the ranges.
type table struct {
	name               string
	perTenant, percent int
}

// Layout is the order of a ledger's keys. The drill's incidents are only for ByTable.
type Layout uint8

// The layouts, by the ranges that an invoice needs.
const (
	// ByTable has an invoice write in four ranges.
	ByTable Layout = iota
	// ByTenant keeps only the counters in a table. An invoice draws its number there, and then writes in one range.
	ByTenant
	// AllByTenant has an invoice write in one range, its counter included. Each counter would need a declaration of its own.
	AllByTenant
)

var tables = [...][]table{
	ByTable: {
		{balances, accountsPerTenant, 10}, {counters, 1, 5}, {index, accountsPerTenant, 25}, {invoices, 1, 50},
		{latest, 1, 3}, {notes, accountsPerTenant, 2}, {postings, accountsPerTenant, 5},
	},
	ByTenant:    {{counters, 1, 5}, {homes, 1, 95}},
	AllByTenant: {{homes, 1, 100}},
}

// Schema names a ledger's keys.
type Schema struct {
	Prefix   string
	Invoices int // at the start, rounded up to whole tenants
	Layout   Layout
}

// Tenants returns how many tenants the whole ledger has.
func (s Schema) Tenants() int { return (s.Invoices + invoicesPerTenant - 1) / invoicesPerTenant }

func (s Schema) ofAccount(table string, account int) []byte {
	return fmt.Appendf(nil, "%s%s%09d", s.home(table, account/accountsPerTenant), table, account)
}

func (s Schema) ofTenant(table string, tenant int) []byte {
	return fmt.Appendf(nil, "%s%s%08d", s.home(table, tenant), table, tenant)
}

// home returns what comes before a table's name in a tenant's keys.
func (s Schema) home(table string, tenant int) string {
	if s.Layout == ByTable || s.Layout == ByTenant && table == counters || table == homes {
		return s.Prefix
	}
	return fmt.Sprintf("%s%s%08d/", s.Prefix, homes, tenant)
}

// fromTable returns a key from its table's name on.
func (s Schema) fromTable(key []byte) []byte {
	key, atHome := bytes.CutPrefix(key[len(s.Prefix):], []byte(homes))
	if atHome {
		_, key, _ = bytes.Cut(key, []byte("/"))
	}
	return key
}

func (s Schema) row(t table, n int) []byte {
	if t.perTenant == 1 {
		return s.ofTenant(t.name, n)
	}
	return s.ofAccount(t.name, n)
}

// spansOf returns the keys of the tenants from first up to end. The spans of consecutive blocks of tenants
// leave no gap in Span, so that a stray row is in one of them.
func (s Schema) spansOf(first, end int) (spans []client.Span) {
	tables := tables[s.Layout]
	for i, t := range tables {
		span := client.Span{Start: s.row(t, first*t.perTenant), End: s.row(t, end*t.perTenant)}
		if i == 0 && first == 0 {
			span.Start = s.Span().Start
		}
		if end == s.Tenants() && i+1 < len(tables) {
			span.End = s.row(tables[i+1], 0)
		} else if end == s.Tenants() {
			span.End = s.Span().End
		}
		spans = append(spans, span)
	}
	return spans
}

func (s Schema) invoiceKey(tenant, number int) []byte {
	return fmt.Appendf(s.ofTenant(invoices, tenant), "/%08d", number)
}

func (s Schema) indexKey(account, number int) []byte {
	return fmt.Appendf(s.ofAccount(index, account), "/%08d", number)
}

func (s Schema) postingKey(account int, id uint64) []byte {
	return fmt.Appendf(s.ofAccount(postings, account), "/%016d", id)
}

// Counters returns the prefix that a repair must leave, or numbers would be issued again.
func (s Schema) Counters() []byte { return []byte(s.Prefix + counters) }

// Inflated returns an expression that holds for the writes that issue bad invoices, and for no payment of one.
func (s Schema) Inflated() string {
	return fmt.Sprintf("key.startsWith(%q) && before == null && after.total >= %d", s.InvoiceTable(), leastBadTotal)
}

// InvoiceTable returns the prefix of all the invoices.
func (s Schema) InvoiceTable() []byte { return []byte(s.Prefix + invoices) }

// Span returns all the ledger's keys.
func (s Schema) Span() client.Span {
	return client.Span{Start: []byte(s.Prefix), End: []byte(s.Prefix + "~")}
}

// Splits returns where ranges should start so that about this many hold the ledger, in proportion to each table's bytes and load.
func (s Schema) Splits(ranges int) (splits [][]byte) {
	for _, t := range tables[s.Layout] {
		parts := max(1, ranges*t.percent/100)
		for part := range parts {
			splits = append(splits, s.row(t, s.Tenants()*t.perTenant*part/parts))
		}
	}
	return slices.CompactFunc(splits, bytes.Equal)
}

// invoice is a row of invoices.
type invoice struct {
	Account int    `json:"account"`
	Number  int    `json:"number"`
	Total   int64  `json:"total"`
	Paid    bool   `json:"paid"`
	ID      uint64 `json:"id"`
	Memo    string `json:"memo"`
}

// posting is a row of postings. It takes Amount off what From owes: as the payment of an invoice, or else by moving it to To.
type posting struct {
	From    int   `json:"from"`
	To      int   `json:"to"`
	Invoice int   `json:"invoice,omitempty"`
	Amount  int64 `json:"amount"`
}

func encode(row any) []byte {
	value, _ := json.Marshal(row) // neither kind of row can fail
	return value
}

func decimal(n int64) []byte { return strconv.AppendInt(nil, n, 10) }

// keyID and valueID stand for keys and values in the journal, which so holds no pointer for each.
func keyID(key []byte) uint64 { return xxhash.Sum64(key) }

// valueID is a number's own value, so that adds can be replayed on it.
func valueID(value []byte) int64 {
	if len(value) <= 20 {
		if n, err := strconv.ParseInt(string(value), 10, 64); err == nil {
			return n
		}
	}
	return int64(xxhash.Sum64(value))
}

// rowID is one row's share of a checksum.
func rowID(key uint64, value int64) int64 {
	return int64(dataset.Mix(key + dataset.Mix(uint64(value))))
}
