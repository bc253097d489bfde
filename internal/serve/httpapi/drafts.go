package httpapi

import (
	"github.com/ebbkv/ebb/client"
)

// A draft may be larger than a body. Its pieces can each go to another node, and no node keeps anything between them.

func init() {
	register(operation{pattern: "POST /v1/draft_outlines", id: "outlineDraft", summary: "Add a piece to the outline of a draft", timeout: rewindTimeout}, (*call).outlineDraft)
	register(operation{pattern: "POST /v1/drafts", id: "storeDraft", summary: "Store a piece of a draft that has been outlined", timeout: rewindTimeout}, (*call).storeDraft)
}

// DraftOutlineRequest has the next piece of a draft.
type DraftOutlineRequest struct {
	Outline *string            `json:"outline,omitzero" doc:"The answer to the piece before. The first piece has none."`
	Draft   []DraftTransaction `json:"draft"`
}

// DraftOutline describes the pieces so far.
type DraftOutline struct {
	Outline string `json:"outline"`
}

func (c *call) outlineDraft(in *DraftOutlineRequest) (*DraftOutline, error) {
	var outline client.DraftOutline
	piece, err := c.draftOf(in.Draft)
	if err == nil && in.Outline != nil {
		err = outline.UnmarshalText([]byte(*in.Outline))
	}
	if err == nil {
		err = outline.Add(piece)
	}
	if err != nil {
		return nil, err
	}
	text, err := outline.MarshalText()
	return &DraftOutline{string(text)}, err
}

// DraftPiece is a piece that has been outlined. The pieces go in order, and sending one again does no harm.
type DraftPiece struct {
	Outline string             `json:"outline" doc:"The outline of the whole draft."`
	Piece   int                `json:"piece" doc:"Its position, from 0."`
	Draft   []DraftTransaction `json:"draft"`
}

// StoredPiece answers a DraftPiece.
type StoredPiece struct {
	Plan *FixPlan `json:"plan,omitzero" doc:"After the last piece, what to post to /v1/fix_previews or /v1/fixes. It lasts for a day."`
}

func (c *call) storeDraft(in *DraftPiece) (*StoredPiece, error) {
	var outline client.DraftOutline
	piece, err := c.draftOf(in.Draft)
	if err == nil {
		err = outline.UnmarshalText([]byte(in.Outline))
	}
	if err != nil {
		return nil, err
	}
	stored, err := c.DB.Fixes().StorePiece(c.ctx, &outline, in.Piece, piece)
	if stored == nil {
		return &StoredPiece{}, err
	}
	plan := &FixPlan{Draft: in.Draft}
	plan.confirm(*stored)
	return &StoredPiece{plan}, nil
}

func (c *call) draftOf(transactions []DraftTransaction) (*client.Draft, error) {
	draft := c.DB.Fixes().Draft()
	_, err := convertAll("draft", transactions, func(t *DraftTransaction) (struct{}, error) { return struct{}{}, t.appendTo(draft) })
	return draft, err
}
