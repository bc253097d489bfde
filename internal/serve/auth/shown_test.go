package auth

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
)

type fieldPath []protoreflect.FieldDescriptor

func (p fieldPath) String() string {
	var names []string
	for _, f := range p {
		names = append(names, string(f.Name()))
	}
	return strings.Join(names, ".")
}

// pathsIn returns the ways from a message to the fields that pass a test. None enters a type twice.
func pathsIn(m protoreflect.MessageDescriptor, above fieldPath, wanted func(protoreflect.FieldDescriptor) bool) (paths []fieldPath) {
	for i := range m.Fields().Len() {
		f := m.Fields().Get(i)
		if path := append(slices.Clone(above), f); wanted(f) {
			paths = append(paths, path)
		} else if f.Message() != nil && !f.IsMap() && !slices.ContainsFunc(above, func(a protoreflect.FieldDescriptor) bool { return a.Message() == f.Message() }) {
			paths = append(paths, pathsIn(f.Message(), path, wanted)...)
		}
	}
	return paths
}

// plant sets the last field of a path, and any key beside the fields on the way.
func (p fieldPath) plant(m protoreflect.Message, key []byte, value protoreflect.Value) {
	for i, f := range p {
		if own := m.Descriptor().Fields().ByName("key"); own != nil && !own.IsList() && own.Kind() == protoreflect.BytesKind {
			m.Set(own, protoreflect.ValueOfBytes(key))
		}
		switch last := i == len(p)-1; {
		case last && f.IsList():
			m.Mutable(f).List().Append(value)
		case last:
			m.Set(f, value)
		case f.IsList():
			m = m.Mutable(f).List().AppendMutable().Message()
		default:
			m = m.Mutable(f).Message()
		}
	}
}

func serveTo(u *pb.User, req *pb.Request, node Handler) *pb.Response {
	answer := make(chan *pb.Response, 1)
	if err := newUser(u, nil).serve(req, node, func(resp *pb.Response) { answer <- resp }); err != nil {
		return pb.Failure(err)
	}
	return <-answer
}

// This fails when a preview gains a field of bytes, until that is hidden or has a reason here.
func TestPreviewShowsNoKeyThatItsUserMayNotRead(t *testing.T) {
	harmless := map[string]string{
		"exceptions":  "they are ids of transactions",
		"refusal":     "only the routing of an error has bytes",
		"setback":     "likewise",
		"page.resume": "it is within the spans of the question, or is a key of its draft",
	}
	page := new(pb.PageResult).ProtoReflect().Descriptor().Fields()
	for i := range page.Len() {
		if name := string(page.Get(i).Name()); !slices.Contains([]string{"changes", "summary", "resume"}, name) {
			harmless["page."+name] = "only other queries fill it"
		}
	}
	secret := []byte("b/secret")
	for _, path := range pathsIn(new(pb.PreviewResult).ProtoReflect().Descriptor(), nil, func(f protoreflect.FieldDescriptor) bool { return f.Kind() == protoreflect.BytesKind }) {
		if harmless[path[:1].String()] != "" || harmless[path[:min(2, len(path))].String()] != "" {
			continue
		}
		result := new(pb.PreviewResult)
		path.plant(result.ProtoReflect(), secret, protoreflect.ValueOfBytes(secret))
		for prefix, shown := range map[string]bool{"a/": false, "": true} {
			resp := serveTo(record("u", prefix, history), request(&pb.PreviewRewind{Spans: prefixes("a/")}), func(_ *pb.Request, done func(*pb.Response)) {
				done(&pb.Response{Result: &pb.Response_Preview{Preview: result}})
			})
			if data, _ := resp.MarshalVT(); resp.Error != nil || bytes.Contains(data, secret) != shown {
				t.Errorf("%v, to a user of the prefix %q: got %v", path, prefix, resp)
			}
		}
	}
}

// This fails when any request gains a way to name a draft, until that asks for rights or has a reason here.
func TestEveryUseOfADraftNeedsRightsOverItsKeys(t *testing.T) {
	unused := map[string]string{
		"put_draft.draft":                 "the sender has its content",
		"save_preview.plan.fix.draft":     "it is only stored",
		"save_preview.question.fix.draft": "likewise",
		"page.fix.fix.draft":              "a range refuses it",
	}
	draft := new(pb.Draft).ProtoReflect()
	paths := pathsIn(new(pb.Request).ProtoReflect().Descriptor(), nil, func(f protoreflect.FieldDescriptor) bool { return f.Message() == draft.Descriptor() })
	tested := 0
	for _, path := range paths {
		for prefix, allowed := range map[string]bool{"a/": true, "c/": false} {
			req, reached := new(pb.Request), false
			path.plant(req.ProtoReflect(), nil, protoreflect.ValueOfMessage(draft))
			// A node puts its own query in a preview's listing.
			if unused[path.String()] != "" || kinds.Of(req).Sender != kinds.Users || req.GetPreviewRewind().GetChanges() != nil || req.GetSavePreview().GetQuestion().GetChanges() != nil {
				continue
			}
			tested++
			resp := serveTo(record("u", prefix, adminOf), req, func(asked *pb.Request, done func(*pb.Response)) {
				if reached = reached || asked == req; asked.GetCheckDraft() != nil && !keys.Has(asked.GetCheckDraft().Spans, []byte("a/1")) {
					done(pb.Failure(pb.Errorf(pb.Code_DENIED, "a/1")))
				} else {
					done(new(pb.Response))
				}
			})
			if reached != allowed || !allowed && (resp.Error.GetCode() != pb.Code_DENIED || strings.Contains(resp.Error.Message, "a/1")) {
				t.Errorf("%v, by a user of the prefix %q: reached=%v, and got %v", path, prefix, reached, resp)
			}
		}
	}
	if tested == 0 {
		t.Error("no request names a draft")
	}
}
