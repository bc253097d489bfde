package pb

import (
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// ErrUnknown marks stored data that is sound, but that only a later build can read.
var ErrUnknown = errors.New("a later version of Ebb wrote it, so run that version")

// Stored is a message that is kept on disk.
type Stored interface {
	proto.Message
	UnmarshalVT([]byte) error
}

// DecodeStored decodes a message from the disk, and refuses one that CheckKnown refuses.
func DecodeStored(m Stored, data []byte) error {
	if err := CheckKnown(m, data); err != nil {
		return err
	}
	return m.UnmarshalVT(data)
}

// CheckKnown returns an ErrUnknown if data, the encoding of a message like m, has a field or a value of an enum
// that this build lacks, at any depth. Protocol buffers pass over those, and a replica that did so would
// quietly differ from the others. A field that has been retired must therefore stay reserved.
func CheckKnown(m proto.Message, data []byte) error {
	desc := m.ProtoReflect().Descriptor()
	known, ok := schemas.Load(desc)
	if !ok {
		known, _ = schemas.LoadOrStore(desc, newSchema(desc, map[protoreflect.FullName]*schema{}))
	}
	return known.(*schema).check(data)
}

var schemas sync.Map // by protoreflect.MessageDescriptor

// schema is a message's descriptor in a form that is quick enough for every entry of a log.
type schema struct {
	desc   protoreflect.MessageDescriptor
	fields []schemaField // by number
}

type schemaField struct {
	known   bool
	message *schema
	enum    protoreflect.EnumDescriptor
}

func newSchema(desc protoreflect.MessageDescriptor, made map[protoreflect.FullName]*schema) *schema {
	if s := made[desc.FullName()]; s != nil {
		return s
	}
	s := &schema{desc: desc}
	made[desc.FullName()] = s
	for i := range desc.Fields().Len() {
		fd := desc.Fields().Get(i)
		field := schemaField{known: true, enum: fd.Enum()}
		if fd.Message() != nil {
			field.message = newSchema(fd.Message(), made)
		}
		for len(s.fields) <= int(fd.Number()) {
			s.fields = append(s.fields, schemaField{})
		}
		s.fields[fd.Number()] = field
	}
	return s
}

func (s *schema) check(data []byte) error {
	for len(data) > 0 {
		number, kind, tag := protowire.ConsumeTag(data)
		if tag < 0 {
			return s.malformed(tag)
		}
		size := protowire.ConsumeFieldValue(number, kind, data[tag:])
		if size < 0 {
			return s.malformed(size)
		}
		value := data[tag : tag+size]
		if data = data[tag+size:]; kind == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		if err := s.checkField(number, value); err != nil {
			return err
		}
	}
	return nil
}

func (s *schema) checkField(number protowire.Number, value []byte) error {
	if int(number) >= len(s.fields) || !s.fields[number].known {
		if s.desc.ReservedRanges().Has(number) {
			return nil
		}
		return fmt.Errorf("%s has the unknown field %d: %w", s.desc.Name(), number, ErrUnknown)
	}
	field := &s.fields[number]
	if field.message != nil {
		return field.message.check(value)
	}
	for field.enum != nil && len(value) > 0 { // a repeated field packs several
		v, size := protowire.ConsumeVarint(value)
		if size < 0 {
			return s.malformed(size)
		}
		if value = value[size:]; field.enum.Values().ByNumber(protoreflect.EnumNumber(v)) == nil {
			return fmt.Errorf("%s has the unknown %s %d: %w", s.desc.Name(), s.desc.Fields().ByNumber(number).Name(), v, ErrUnknown)
		}
	}
	return nil
}

func (s *schema) malformed(code int) error {
	return fmt.Errorf("%s is malformed: %w", s.desc.Name(), protowire.ParseError(code))
}
