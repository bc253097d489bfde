package books

import "testing"

func TestWrongAnswersAreNoticed(t *testing.T) {
	for _, c := range []struct {
		name  string
		right bool
		then  func(a *Account)
	}{
		{"a refusal", true, func(a *Account) { a.Begin(-11).Refused(9, 11) }},
		{"an add in doubt that was made", true, func(a *Account) { a.Begin(3); a.Saw(5, 9, 13) }},
		{"one that was not", true, func(a *Account) { a.Begin(3); a.Saw(5, 9, 10) }},
		{"one that was made twice", false, func(a *Account) { a.Begin(3); a.Saw(5, 9, 16) }},
		{"one that comes and goes", false, func(a *Account) { a.Begin(3); a.Saw(5, 8, 13); a.Saw(5, 9, 10) }},
		{"a dropped add that was made", false, func(a *Account) { a.Begin(3).Dropped(); a.Saw(5, 9, 13) }},
		{"a lost add", false, func(a *Account) { a.Begin(1).Made(9, 1) }},
		{"a shared timestamp", false, func(a *Account) { a.Begin(0).Made(5, 10) }},
		{"an overdraft", false, func(a *Account) { a.Begin(-11).Made(9, -1) }},
		{"a wrong refusal", false, func(a *Account) { a.Begin(-10).Refused(9, 10) }},
		{"a wrong read", false, func(a *Account) { a.Saw(0, 5, 0) }},
		{"a stale read", false, func(a *Account) { a.Saw(a.Floor(), 4, 0) }},
	} {
		var b Books
		a := b.Account([]byte("a"))
		a.Begin(10).Made(5, 10)
		c.then(a)
		if _, err := b.Audit(0); (err == nil) != c.right {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}
