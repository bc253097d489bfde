// Package billing rehearses two incidents that only a fix can repair, in a service that was not written with rewinds in mind.
//
// The service keeps JSON documents, and reads and puts them whole, as it would rows of a relational database. Even its
// balances are kept by put. A migration blanks one field of every invoice, and a deploy computes tax wrongly, while
// invoices go on being issued, posted, paid and readdressed. The audit knows only what the service was told had committed.
package billing

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"github.com/ebbkv/ebb/client"
)

const (
	tenants   = 10
	customers = 100
	// The right tax is a fifth of the net amount.
	rightRate, wrongRate = 20, 200
)

// invoiceID names an invoice, and its posting and payment.
type invoiceID struct{ tenant, number int }

type invoice struct {
	Tenant    int    `json:"tenant"`
	Number    int    `json:"number"`
	Customer  int    `json:"customer"`
	Address   string `json:"address"`
	Paid      bool   `json:"paid"`
	Reminders int    `json:"reminders"`
	Net       int64  `json:"net"`
	Tax       int64  `json:"tax"`
}

func newInvoice(id invoiceID, rate int64) invoice {
	customer := id.number % customers
	net := int64(1000 + 7*customer)
	return invoice{Tenant: id.tenant, Number: id.number, Customer: customer, Address: fmt.Sprint(customer, " High Street"), Net: net, Tax: net * rate / 100}
}

func (i invoice) id() invoiceID { return invoiceID{i.Tenant, i.Number} }
func (i invoice) total() int64  { return i.Net + i.Tax }

// entry is a posting or a payment.
type entry struct {
	Amount int64 `json:"amount"`
}

// service is the application, and the record of what it has been told.
type service struct {
	db     *client.Client
	prefix string

	mu   sync.Mutex
	told map[invoiceID]*history
	// ids has the invoices in the order that they were issued.
	ids []invoiceID
}

// history is what has been acknowledged of one invoice.
type history struct {
	posted    bool
	paid      int64
	reminders int
	// address was given at the timestamp addressed, or is the first.
	address   string
	addressed client.Timestamp
}

func (s *service) key(kind string, tenant, number int) []byte {
	return fmt.Appendf(nil, "%s%s/t%02d/%07d", s.prefix, kind, tenant, number)
}

func (s *service) keyOf(kind string, id invoiceID) []byte { return s.key(kind, id.tenant, id.number) }

func (s *service) balanceKey(id invoiceID) []byte {
	return s.key("balance", id.tenant, id.number%customers)
}

func (s *service) all(kind string) []client.Span {
	return []client.Span{client.Prefix([]byte(s.prefix + kind))}
}

func put(key []byte, document any) client.Write {
	value, _ := json.Marshal(document) // it has only numbers and strings
	return client.Put(key, value)
}

// decode reads versions into documents, and leaves those of absent keys as they are.
func decode(versions []client.Version, documents ...any) (err error) {
	for i, v := range versions {
		if v.Exists {
			err = errors.Join(err, json.Unmarshal(v.Value, documents[i]))
		}
	}
	return err
}

func (s *service) note(id invoiceID, change func(*history)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.told[id] == nil {
		s.told[id], s.ids = &history{address: newInvoice(id, rightRate).Address}, append(s.ids, id)
	}
	change(s.told[id])
}

// issue draws the tenant's next number, and writes its invoice.
func (s *service) issue(ctx context.Context, tag string, tenant int, rate int64) (id invoiceID, err error) {
	counter := s.key("counter", tenant, 0)
	_, err = s.db.WithTag(tag).Update(ctx, [][]byte{counter}, func(current []client.Version) ([]client.Write, error) {
		last, err := strconv.Atoi(string(current[0].Value))
		id = invoiceID{tenant, last + 1}
		return []client.Write{put(counter, id.number), put(s.keyOf("invoice", id), newInvoice(id, rate))}, err
	})
	if err == nil {
		s.note(id, func(*history) {})
	}
	return id, err
}

// book enters an invoice's total as its posting or its payment, unless it has one, and moves the customer's balance.
func (s *service) book(ctx context.Context, kind string, id invoiceID) error {
	keys, booked := [][]byte{s.keyOf("invoice", id), s.keyOf(kind, id), s.balanceKey(id)}, int64(0)
	_, err := s.db.WithTag(kind+"s-v3").Update(ctx, keys, func(current []client.Version) ([]client.Write, error) {
		var inv invoice
		var balance int64
		if err := decode(current, &inv, new(entry), &balance); err != nil || current[1].Exists {
			booked = 0
			return nil, err
		}
		if booked = inv.total(); kind == "posting" {
			return []client.Write{put(keys[1], entry{booked}), put(keys[2], balance+booked)}, nil
		}
		inv.Paid = true
		return []client.Write{put(keys[0], inv), put(keys[1], entry{booked}), put(keys[2], balance-booked)}, nil
	})
	if err == nil && booked != 0 {
		s.note(id, func(h *history) {
			if kind == "posting" {
				h.posted = true
			} else {
				h.paid = booked
			}
		})
	}
	return err
}

// edit changes some invoices in one transaction.
func (s *service) edit(ctx context.Context, tag string, change func(*invoice), ids ...invoiceID) (client.Timestamp, error) {
	keys := make([][]byte, len(ids))
	for i, id := range ids {
		keys[i] = s.keyOf("invoice", id)
	}
	return s.db.WithTag(tag).Update(ctx, keys, func(current []client.Version) (writes []client.Write, _ error) {
		for i := range current {
			var inv invoice
			if err := decode(current[i:i+1], &inv); err != nil {
				return nil, err
			}
			change(&inv)
			writes = append(writes, put(keys[i], inv))
		}
		return writes, nil
	})
}

func (s *service) remind(ctx context.Context, id invoiceID) error {
	_, err := s.edit(ctx, "dunning-v2", func(inv *invoice) { inv.Reminders++ }, id)
	if err == nil {
		s.note(id, func(h *history) { h.reminders++ })
	}
	return err
}

func (s *service) readdress(ctx context.Context, id invoiceID, address string) error {
	at, err := s.edit(ctx, "support", func(inv *invoice) { inv.Address = address }, id)
	if err == nil {
		s.note(id, func(h *history) {
			if at > h.addressed {
				h.address, h.addressed = address, at
			}
		})
	}
	return err
}

// correctTax is all the code that the repair of the wrong tax needs. An overpayment becomes a credit.
func (s *service) correctTax(ctx context.Context, draft *client.Draft, id invoiceID) error {
	keys := [][]byte{s.keyOf("invoice", id), s.keyOf("posting", id)}
	return draft.Update(ctx, keys, func(current []client.Version) ([]client.Write, error) {
		var inv invoice
		err := decode(current[:1], &inv)
		excess := inv.Tax - inv.Net*rightRate/100
		if inv.Tax -= excess; !current[1].Exists {
			return []client.Write{put(keys[0], inv)}, err
		}
		return []client.Write{put(keys[0], inv), put(keys[1], entry{inv.total()}), client.Add(s.balanceKey(id), -excess)}, err
	})
}
