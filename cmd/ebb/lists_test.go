//go:build integration

package main

import (
	"strings"
	"testing"
)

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
	for _, ambiguous := range []string{"z\nacct|1|key\nacct|1|email\n", "z\nKey\ny\n"} {
		s.write("keys", ambiguous)
		s.exits(2, "ebb scan --keys-from keys").says("header or a key")
	}
	for _, table := range []string{"name\tkey\nada\tz\n", "Damaged rows\nname\tkey\nada\tz\n", "z\tname,key\n"} {
		s.write("keys", table)
		s.run("ebb scan --keys-from keys --keys-only").prints("z\n")
	}
	for _, mistyped := range []string{"Range y..zz\n", "range\ty..zz\n", "# so far..\n", "range 'y..zz'\n", "range a..“b”\n"} {
		s.write("spans", mistyped)
		s.exits(2, "ebb scan --spans-from spans").says("line 1")
	}
}

func TestAHeaderIsNoticedHoweverFarDown(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	const notes = 10_000 // past what is read ahead, too
	for _, table := range []string{"name\tkey\nada\tz\n", "name,key\nada,z\n", "Key\nz\n"} {
		s.write("keys", strings.Repeat("A line of notes\n", notes)+table)
		s.exits(2, "ebb scan --keys-from keys").says("line 10001", "header or a key")
	}
}

func TestStrayMarksWidenNoRange(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.write("rows", "key,key_base64,value\n[a,,1\n[b]c,,2\n,a+KAiw==,3\n") // k and a zero-width space
	rewind := s.run("ebb import rows").suggested("ebb rewind")
	for _, typed := range []string{"[y..zz)", "(y..zz]", "<y..zz>", " y..zz", "\ty..zz", "a..\vb", "a..\u00a0b", "a..\u200bb", "k/1..k/\u20602",
		"\x1b[0my..zz", "\by..zz", "y..z\t# note", "y..z ", "y ..z", "y..z\u00a0", "y..\ufe0fz", "y..\u3164z", "y..\u034fz", "y..\u2800z"} {
		s.exits(2, "ebb scan --range '%s'", typed).says("remove it")
		s.write("spans", "range "+typed+"\n")
		s.exits(2, "ebb scan --spans-from spans").says("line 1", "remove it")
	}
	s.exits(2, "ebb scan --range 'y..z\r'").says("remove it")
	s.run("ebb scan --range '[b]..[c]' --keys-only").prints("[b]c\n")
	s.run(`ebb scan --quoted --range '"[".."[b"' --keys-only`).prints("[a\n")
	s.run("%s --yes", rewind)
	s.run("ebb scan --all --count").prints("0\n")
}

func TestASpreadsheetsOtherCellsWidenNoRange(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.write("rows", "key,value\nx,1\n\"y,1\",2\n\"y,2\",3\n")
	rewind := s.run("ebb import rows").suggested("ebb rewind")
	s.run("ebb put z:1 4")
	for _, saved := range []string{"w..x,", "w..x,,\r", "w..x;", "w..x ,", "w..x,a note", "..x; a note", "y,1..y,2;", "w..x|a note", "w..x # a note"} {
		s.write("spans", "range "+saved+"\n")
		s.exits(2, "ebb scan --spans-from spans").says("line 1", "second cell")
	}
	for line, keys := range map[string]string{
		`range w.."x,"`: "x\n", "range y,1..y,2": "y,1\n", "range z:0..z;": "z:1\n", "prefix y,": "y,1\ny,2\n", "key y,2": "y,2\n",
	} {
		s.write("spans", line+"\n")
		s.run("ebb scan --spans-from spans --keys-only").prints(keys)
	}
	s.run("ebb scan --range w..x, --keys-only").prints("x\n")
	s.run("%s --yes", rewind)
	s.run("ebb scan --all --keys-only").prints("z:1\n")
}

func TestJoinedFilesLoseNoKeyInSilence(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put a 1; ebb put b 2")
	s.write("first", "\ufeffa\r\n")
	s.write("second", "\ufeffb\r\n")
	s.exits(2, "cat first second | ebb scan --keys-from -").says("line 2", "byte order mark")
	s.run("ebb scan --keys-from first --keys-from second --count").prints("2\n")
}

func TestOneColumnOfKeys(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put key v; ebb put 'x,y' Key; ebb put z v")
	for _, table := range []string{"key\nz\n", "\ufeff\"Key\"\r\n\"z\"\r\n", "\nkey_base64\neg==\n", "\"name\"\t\"key\"\t2027\n\"ada\"\t\"z\"\t1\n", "\"key\"\t\"value\"\n\"z\"\t\"v\"\n"} {
		s.write("keys", table)
		s.run("ebb scan --keys-from keys --keys-only").prints("z\n")
	}
	s.write("keys", "key,\n\"x,y\"\n")
	s.run("ebb scan --keys-from keys --keys-only").prints("x,y\n")
	for _, list := range []string{"scan --prefix x", "scan --prefix k", "scan --prefix k --keys-only"} {
		s.run("ebb %s | ebb scan --keys-from - --count", list).prints("1\n")
	}
}

func TestDiscardedValuesPassForNoHeader(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put a 1; ebb now >before; ebb put a key; ebb put a 2 --tag Key")
	s.run("ebb rewind --key a --to $(cat before) --dry-run --changes | ebb scan --keys-from - --keys-only").prints("a\n")
}

func TestBoundsThatStartWithAQuotationMark(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.write("rows", "key,value\n'a,1\n“b,2\n")
	s.exits(2, "ebb scan --range a..“b”").says("quotation mark")
	s.run("%s --yes", s.run("ebb import rows").suggested("ebb rewind"))
	s.run("ebb scan --all --count").prints("0\n")
}

func TestTheOfferToTakeBackAnImportsKeptRowsWorks(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.write("rows", "key,value\nk/1,x\nk/2,x\n")
	at := s.run("ebb import rows --tag anna --json").field("at")
	s.run("ebb put k/1 later")
	offer := s.run("ebb rewind --prefix k/ --only-tag anna --until %s --dry-run | grep -e '--dependents undo' | sed s/--dry-run/--yes/", at)
	s.run("%s", offer.suggested("ebb rewind"))
	s.run("ebb scan --all --count").prints("0\n")
}

func TestAListOfOtherKeysFreezesNothing(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb txn put invoice/1 a put invoice/2 b put 'a|b' c; ebb del invoice/2")
	s.write("table", "id,reason\ninvoice/1,wrong total\n")
	s.write("tabs", "name\tid\nada\tinvoice/1\n")
	for _, command := range []string{"freeze add F --keys-from table", "freeze add F --keys-from tabs", "pin add P --keys-from table", "export --keys-from table"} {
		s.exits(2, "ebb %s", command).says("no key in", "--key-column")
	}
	s.run("echo 'a|b' | ebb scan --keys-from - --count").prints("1\n")
	s.run("seq -f invoice/%%.0f 3 | ebb scan --keys-from -").says("1 of the 3 keys", "the first is invoice/3")
	s.run("echo invoice/3 | ebb freeze add new --keys-from - --no-verify; ebb freeze add F --keys-from table --key-column id")
	s.run("! ebb put invoice/1 x && ! ebb put invoice/3 x")
}
