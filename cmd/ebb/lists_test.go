package main

import "testing"

func TestListsAreReadExactlyOrRefused(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("for k in 'Key' 'a,key' 'acct|1|email' 'acct|1|key' 'key;signing' z; do ebb put $k v; done")
	for _, list := range []string{"--all --keys-only", "--all", "--range a.. --keys-only", "--range a..", "--range acct.. --keys-only"} {
		want := s.run("ebb scan %s | wc -l", list).stdout
		if got := s.run("ebb scan %s >keys; ebb scan --keys-from keys | wc -l", list).stdout; got != want {
			t.Errorf("of the %s keys of scan %s, %s were read back", want, list, got)
		}
	}
	for _, ambiguous := range []string{"z\nacct|1|key\nacct|1|email\n", "name\tkey\nada\tz\n"} {
		s.write("keys", ambiguous)
		s.exits(2, "ebb scan --keys-from keys").says("header or a key")
	}
	for _, mistyped := range []string{"Range y..zz\n", "range\ty..zz\n", "# so far..\n"} {
		s.write("spans", mistyped)
		s.exits(2, "ebb scan --spans-from spans").says("line 1")
	}
}

func TestOneColumnOfKeys(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put key v; ebb put 'x,y' Key")
	for _, ambiguous := range []string{"key\nz\n", "\ufeff\"Key\"\r\n\"z\"\r\n", "\nkey_base64\neg==\n", "\"key\"\t\"value\"\n\"z\"\t\"v\"\n"} {
		s.write("keys", ambiguous)
		s.exits(2, "ebb scan --keys-from keys").says("header or a key")
	}
	s.write("keys", "key,\n\"x,y\"\n")
	s.run("ebb scan --keys-from keys --keys-only").prints("x,y\n")
	for _, list := range []string{"scan --prefix x", "scan --prefix k", "scan --prefix k --keys-only"} {
		s.run("ebb %s | ebb scan --keys-from - --count", list).prints("1\n")
	}
}
