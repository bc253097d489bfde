package keys

import (
	"cmp"
	"crypto/sha256"
	"io/fs"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
)

const (
	// MaxDraftBytes bounds the encoding of a draft.
	MaxDraftBytes = 64 << 20
	// MaxDraftPiece is the most of it that one request stores.
	MaxDraftPiece = 1 << 20
	// MaxFixFields bounds the fields that a fix names, and maxFixBytes its encoding.
	MaxFixFields = 64
	maxFixBytes  = 64 << 10
)

func checkStartFix(r *pb.StartRewind) error {
	switch {
	case r.Undoes != 0 || r.OnlyTag != "" || r.MaxDiscards != nil || r.List != nil || r.Piece != nil || r.Seen != nil:
		return invalid("a fix has spans, a time and a filter, and none of a rewind's other options")
	case r.Audit != nil && r.Audit.MaxChanged != nil:
		return invalid("a fix has no limit on how far it differs from its preview: it changes only what that chose")
	case r.Fix.Job != 0:
		return invalid("a fix gets its id as it starts")
	}
	return cmp.Or(CheckSpans(r.Spans), checkLeave(r.Spans, r.Leave), CheckFix(r.Fix, r.To, &pb.Rule{Filter: r.Filter, Dependents: r.Dependents}),
		within("the list of spans", (&pb.Job{Spans: r.Spans}).SizeVT(), "bytes", MaxSpanBytes))
}

func checkFixPreview(p *pb.PreviewRewind) error {
	switch {
	case p.Fix == nil:
		return nil
	case p.GetTransactions() != nil || p.GetSearch() != nil:
		return invalid("the preview of a fix lists keys, and not transactions")
	case p.GetView() != nil && p.Fix.GetRestore() != nil:
		return invalid("the data cannot be read as a restore would leave it; list its changes instead")
	case p.At < p.Fix.At:
		return invalid("a fix cannot be previewed as of a time before its snapshot")
	}
	return CheckFix(p.Fix, p.To, p.Rule)
}

// CheckFix refuses a fix that is malformed or past a limit, given its time and its rule. It does not compile expressions.
func CheckFix(f *pb.Fix, to int64, rule *pb.Rule) error {
	if f.GetAt() <= 0 {
		return invalid("a fix needs the timestamp of its snapshot")
	}
	if err := cmp.Or(checkPast(to, f.At), checkRule(rule), within("the fix", f.SizeVT(), "bytes", maxFixBytes)); err != nil {
		return err
	}
	if rule.GetUndoes() != 0 || rule.GetDependents() == pb.Rule_UNDO {
		return invalid("a fix never discards later writes: it keeps the transactions that they hold, or cuts them")
	}
	switch source := f.Source.(type) {
	case *pb.Fix_Revert:
		if !rule.Selective() {
			return invalid("a fix that reverts needs a filter, to choose the transactions")
		}
		return cmp.Or(checkFields(source.Revert.GetFields()), checkFields(source.Revert.GetAdditive()))
	case *pb.Fix_Set:
		return checkSet(source.Set, f.At)
	case *pb.Fix_Draft:
		if rule.Selective() || rule.GetDependents() != pb.Rule_KEEP {
			return invalid("a draft names its own transactions, so it takes no filter")
		}
		return CheckDraft(source.Draft)
	case *pb.Fix_Restore:
		if rule.Selective() || rule.GetDependents() != pb.Rule_KEEP {
			return invalid("a restore takes no filter")
		}
		return checkRestore(source.Restore, to)
	}
	return invalid("a fix needs something to revert, fields to set, a draft, or a backup")
}

func checkRestore(r *pb.FixRestore, to int64) error {
	switch {
	case r.GetAt() <= 0:
		return invalid("a restore needs the backup's moment")
	case r.Until != 0 && (r.Until < r.At || r.Until > to):
		return invalid("the damage must have ended after the moment to restore, and by the fix's time")
	}
	return CheckBackupURL(r.Url)
}

// AreBackupFiles reports whether a request describes files that lie within a destination. later may be nil.
func AreBackupFiles(files []*pb.BackupFile, later *pb.LaterWrites) bool {
	return (later == nil || later.After > 0 && later.UpTo >= later.After) &&
		!slices.ContainsFunc(slices.Concat(files, later.GetFiles()), func(f *pb.BackupFile) bool { return f.GetSpan() == nil || !fs.ValidPath(f.Name) })
}

const maxBackupURL = 1000

// CheckBackupURL refuses what cannot be a backup's URL.
func CheckBackupURL(url string) error {
	if url == "" || len(url) > maxBackupURL || !text.Printable([]byte(url)) {
		return invalid("a backup's URL must be printable text of 1 to %d bytes", maxBackupURL)
	}
	return nil
}

func checkSet(s *pb.FixSet, at int64) error {
	if len(s.GetAssignments()) == 0 {
		return invalid("the fix sets no field")
	}
	if s.Old < 0 || s.Old > at {
		return invalid("the time of the old values must not be after the fix's snapshot")
	}
	return within("the fix", len(s.Assignments), "fields", MaxFixFields)
}

func checkFields(fields []string) error {
	if slices.Contains(fields, "") {
		return invalid("a field's name is empty")
	}
	return within("the fix", len(fields), "fields", MaxFixFields)
}

// CheckDraft refuses what cannot name a draft.
func CheckDraft(d *pb.Draft) error {
	if len(d.GetDigest()) != sha256.Size || d.Bytes == 0 {
		return invalid("the draft is empty, or lacks its digest")
	}
	return within("the draft", int(min(d.Bytes, 1<<40)), "bytes", MaxDraftBytes)
}

// CheckPutDraft refuses a malformed piece of a draft.
func CheckPutDraft(p *pb.PutDraft) error {
	return cmp.Or(CheckDraft(p.GetDraft()), CheckSpans(p.GetSpans()), within("a piece of a draft", len(p.GetData()), "bytes", MaxDraftPiece))
}

// OldestOfFix returns the earliest timestamp that a fix reads, given its time. f may be nil.
func OldestOfFix(f *pb.Fix, to int64) int64 { return min(to, cmp.Or(f.GetSet().GetOld(), to)) }

func checkFixQuery(q *pb.FixQuery) error {
	switch {
	case q.GetFix() == nil:
		return invalid("the query lacks its fix")
	case q.Changes != nil:
		return checkTime(q.To)
	case q.GetFix().GetDraft() != nil:
		return invalid("the ranges know nothing of a draft")
	case !TransactionSet(q.GetOnly()).Valid():
		return invalid("the ids of a list of transactions must be sorted and distinct")
	case q.GetRule() == nil:
		return invalid("the query of a fix needs its rule")
	case q.Earlier != 0 && (q.Earlier < q.Fix.At || !q.Again || q.Listing):
		return invalid("a fix can be read as of an earlier time only for single keys, and not before its snapshot")
	case q.Exceptions != nil:
		if err := checkTransactionList(q.Exceptions); err != nil {
			return err
		}
	}
	return CheckFix(q.Fix, q.To, q.Rule)
}

// After returns what a put, a deletion or an add makes of a value. An add that cannot be made leaves it.
func After(exists bool, value []byte, w *pb.Write) (_ []byte, stillExists bool) {
	if w.Kind != pb.Write_ADD {
		return w.Value, w.Kind == pb.Write_PUT
	}
	n, isNumber := Number(exists, value)
	if sum, fits := Add(n, w.Amount); isNumber && fits {
		return AppendNumber(nil, sum), true
	}
	return value, exists
}

// CheckFixWork refuses a malformed request for a part of a fix.
func CheckFixWork(w *pb.FixWork) error {
	if len(w.GetComponents()) == 0 {
		if err := CheckSpans(w.GetSpans()); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(w.Components, func(g *pb.FixComponent) bool {
		return len(g.GetWrites()) == 0 || len(g.Transactions) == 0 || !TransactionSet(g.Transactions).Valid()
	}) {
		return invalid("a group of the fix has no keys, or malformed ids")
	} else if w.Query.GetChanges() != nil || w.Refresh && len(w.Components) == 0 || (w.Refresh || w.Withdraw || w.Since != 0) && w.Stage == nil {
		return invalid("a part of a fix has fields that do not go together")
	} else if w.Query.GetFix().GetRestore() != nil && (w.Backup == nil || len(w.Components) > 0 || !AreBackupFiles(w.Backup.Files, w.Backup.Later)) {
		return invalid("a part of a restore needs its spans and its files")
	} else if w.At <= 0 || w.Stage != nil && (w.Stage.Fix == nil || w.Query.GetFix().GetJob() == 0) {
		return invalid("a part of a fix needs its timestamp, and only a fix that has started can stage it")
	}
	return checkFixQuery(w.Query)
}
