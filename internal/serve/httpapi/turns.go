package httpapi

import (
	"fmt"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() {
	register(operation{pattern: "POST /v1/turns", id: "takeTurn", summary: "Queue for keys that others keep changing", timeout: client.DefaultTimeout}, (*call).takeTurn)
}

const turnFormat = "%d-%d"

// TurnRequest asks for other writers of some keys to be held off while the caller reads them and commits.
type TurnRequest struct {
	Keys    []Bytes `json:"keys" doc:"Holding off their writers takes the rights to read and write them."`
	Turn    string  `json:"turn,omitzero" doc:"An earlier turn whose transaction failed. The caller keeps its place."`
	NeedsMs int     `json:"needs_ms,omitzero" doc:"How long reading and committing take. The turn lasts twice that, within the request's timeout: at least 250 ms, and at most a minute."`
}

// Turn gives fairness. Only a transaction's conditions give safety.
type Turn struct {
	Turn string `json:"turn,omitzero" doc:"Give it to the transaction, which ends the turn. It is missing until the whole cluster has been upgraded."`
}

func (c *call) takeTurn(in *TurnRequest) (Turn, error) {
	earlier, err := parseTurn(in.Turn)
	if err != nil {
		return Turn{}, err
	}
	if len(in.Keys) == 0 || in.NeedsMs < 0 {
		return Turn{}, invalid("give some keys, and a needs_ms that is not negative")
	}
	needs := time.Duration(min(in.NeedsMs, int(time.Hour.Milliseconds()))) * time.Millisecond
	turn, err := c.DB.TakeTurn(c.metered(), result.Each(in.Keys, func(key Bytes) []byte { return key }), earlier, needs)
	if turn.Owner == 0 {
		return Turn{}, c.loan.explain(err)
	}
	return Turn{fmt.Sprintf(turnFormat, turn.Owner, int64(turn.Age))}, nil
}

func parseTurn(text string) (client.Turn, error) {
	if text == "" {
		return client.Turn{}, nil
	}
	var owner uint64
	var age int64
	if _, err := fmt.Sscanf(text, turnFormat, &owner, &age); err != nil || owner == 0 || age <= 0 || text != fmt.Sprintf(turnFormat, owner, age) {
		return client.Turn{}, invalid("the turn is not one that /turns has given")
	}
	return client.Turn{Owner: owner, Age: client.Timestamp(age)}, nil
}
